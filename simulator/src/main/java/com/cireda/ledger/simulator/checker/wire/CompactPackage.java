package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.client.tablet.PackageVerifier;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;

/** One entry of {@code bundle}. It can be checked once {@link KnownContent} has expanded it. */
public record CompactPackage(
    Wire.PackageBundle bundle, Wire.Manifest manifest, Wire.PackageBundle.Entry entry)
    implements ReceivedPackage {
  public MemberView toView() {
    return Json.convert(CompactJson.convertPackage(manifest, entry), MemberView.class);
  }

  /**
   * Whether {@code manifest} renews the entries of {@code bundle}, one of which {@code entry} is
   * under it.
   */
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
            .toList());
  }
}
