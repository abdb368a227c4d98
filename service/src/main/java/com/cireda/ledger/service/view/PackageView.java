package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.model.PackageRecord;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The content of a package, the same whenever it is read.
 *
 * @param clinicianId empty in a package of engine version 1, which was signed without it
 * @param chart null unless the sync asked for it
 * @param inputsDigest for the content tag; zero outside an incremental sync
 */
public record PackageView(
    PackageRecord issued,
    String deviceId,
    String clinicianId,
    Advice advice,
    @Nullable ChartView chart,
    long inputsDigest) {
  /** A tablet's 72 offline hours and a day of slack. */
  public static final long VALIDITY_MICROS = TimeUnit.HOURS.toMicros(96);

  public PackageView(PackageRecord issued, String deviceId, String clinicianId, Advice advice) {
    this(issued, deviceId, clinicianId, advice, null, 0);
  }

  public PackageView withChart(ChartView added) {
    return new PackageView(issued, deviceId, clinicianId, advice, added, inputsDigest);
  }

  public PackageView withInputsDigest(long digest) {
    return new PackageView(issued, deviceId, clinicianId, advice, chart, digest);
  }

  public long getSystemTime() {
    return advice.freshness().systemTime();
  }

  /** Whether this is an earlier package with the freshness and expiry of a later sync. */
  public boolean isRenewed() {
    return PackageIds.parseSystemTime(issued.getPackageId()) != getSystemTime();
  }

  public long getExpiresAt() {
    return getSystemTime() + VALIDITY_MICROS;
  }
}
