package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.protocol.Wire;

/** One entry of {@code bundle}. It can be checked once {@link KnownContent} has expanded it. */
public record CompactPackage(
    Wire.PackageBundle bundle, Wire.Manifest manifest, Wire.PackageBundle.Entry entry)
    implements ReceivedPackage {
  public MemberView toView() {
    return Json.convert(CompactJson.convertPackage(manifest, entry), MemberView.class);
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
