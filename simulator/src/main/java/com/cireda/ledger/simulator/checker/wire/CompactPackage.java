package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.tablet.PackageVerifier;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;

/** One entry of {@code bundle}. It can be checked once {@link KnownContent} has expanded it. */
public record CompactPackage(
    Wire.PackageBundle bundle, Wire.Manifest manifest, Wire.PackageBundle.Entry entry)
    implements ReceivedPackage {
  /** Returns the payload. Converting a chart costs most of the time, so it is optional. */
  public MemberView toView(boolean includesChart) {
    return CompactViews.convertPackage(manifest, entry, includesChart);
  }

  public String getPackageId() {
    return CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload()).getPackageId();
  }

  /**
   * Whether {@code manifest} renews the entries of {@code bundle}, one of which {@code entry} is
   * under it.
   */
  @Override
  public boolean isRenewed() {
    return manifest.getRenewalsCount() > 0;
  }

  /** Whether {@code manifest} covers this package. */
  public boolean isListed() {
    if (!isRenewed()) {
      return PackageVerifier.isListed(entry, manifest);
    }
    return manifest
        .getRenewedDigest()
        .equals(
            CompactFormat.digestRenewed(
                bundle.getEntriesList().stream()
                    .map(renewed ->
                        CompactCodec.parseMessage(Wire.Package.parser(), renewed.getPayload()))
                    .map(payload ->
                        Wire.HeldPackage.newBuilder()
                            .setPackageId(payload.getPackageId())
                            .setContentTag(payload.getContentTag())
                            .build())
                    .toList()));
  }

  PackageSummary toSummary() {
    Wire.Package payload = CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload());
    return new PackageSummary(
        payload.getPackageId(),
        payload.getMemberId(),
        payload.getIdentityVersion(),
        manifest.getSystemTime(),
        manifest.getStalenesses(payload.getStalenessIndex()).getStale(),
        entry.getSerializedSize(),
        payload.getRecommendationsList().stream()
            .map(item ->
                new Trace.Version(
                    payload.getMemberId() + ":" + item.getRuleId(), item.getVersion()))
            .toList(),
        payload.getRecommendationsList().stream()
            .map(item -> CompactViews.formatConstant(item.getDisposition()))
            .toList(),
        isRenewed(),
        payload.hasChart()
            ? ChartSummary.parse(entry.getVersionsList().getLast().getPlain())
            : null);
  }
}
