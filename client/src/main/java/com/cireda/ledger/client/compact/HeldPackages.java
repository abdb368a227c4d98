package com.cireda.ledger.client.compact;

import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.protocol.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/** The packages that an incremental reply may renew, or whose content it may omit. */
public final class HeldPackages {
  public static final HeldPackages NONE = new HeldPackages(List.of());

  private record Held(Wire.Package payload, Wire.PackageBundle.Entry entry) {}

  private final Map<String, Held> heldByMember = new HashMap<>();
  private final HeldContent charts;

  /**
   * {@code entries} are results of {@link #expandEntry}. Those without a content tag are ignored.
   */
  public HeldPackages(Collection<Wire.PackageBundle.Entry> entries) {
    var chartContents = new LinkedHashSet<Wire.Content>();
    for (Wire.PackageBundle.Entry entry : entries) {
      Wire.Package payload = CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload());
      if (payload.hasContentTag()) {
        heldByMember.put(payload.getMemberId(), new Held(payload, entry));
        if (payload.hasChart()) {
          chartContents.add(entry.getVersionsList().getLast());
        }
      }
    }
    charts =
        new HeldContent(
            Wire.PackageBundle.newBuilder()
                .addEntries(Wire.PackageBundle.Entry.newBuilder().addAllVersions(chartContents))
                .build());
  }

  List<Long> computeChartDigests() {
    return charts.computeDigests();
  }

  /** Returns zero for any other package. */
  long getContentTag(String memberId, String packageId) {
    Held held = heldByMember.get(memberId);
    return held != null && held.payload().getPackageId().equals(packageId)
        ? held.payload().getContentTag()
        : 0;
  }

  /** Lists the packages that {@code head}, the reply to {@code request}, claims to renew. */
  public List<Wire.HeldPackage> listRenewed(SyncRequest request, Wire.IncrementalReply.Head head) {
    var renewed = new ArrayList<Wire.HeldPackage>();
    for (int index : head.getRenewedIndexesList()) {
      if (Integer.compareUnsigned(index, request.held().size()) >= 0) {
        throw new UncheckedIOException(
            new IOException("renewed_indexes has " + index + ", which is out of range"));
      }
      SyncRequest.Held held = request.held().get(index);
      renewed.add(
          Wire.HeldPackage.newBuilder()
              .setMemberId(held.memberId())
              .setPackageId(held.packageId())
              .setContentTag(getContentTag(held.memberId(), held.packageId()))
              .build());
    }
    return renewed;
  }

  /**
   * Returns {@code received} with all content in plain form. A version that is not held stays
   * empty, and fails verification.
   */
  public Wire.PackageBundle.Entry expandEntry(Wire.PackageBundle.Entry received) {
    Wire.Package payload = CompactCodec.parseMessage(Wire.Package.parser(), received.getPayload());
    Wire.PackageBundle.Entry.Builder entry = received.toBuilder();
    Held held = heldByMember.get(payload.getMemberId());
    for (int index = 0;
        index < Math.min(entry.getVersionsCount(), payload.getRecommendationsCount());
        index++) {
      if (held != null && entry.getVersions(index).getUnchanged()) {
        int heldIndex =
            held.payload().getRecommendationsList().stream()
                .map(Wire.Recommendation::getRuleId)
                .toList()
                .indexOf(payload.getRecommendations(index).getRuleId());
        if (heldIndex >= 0) {
          entry.setVersions(index, held.entry().getVersions(heldIndex));
        }
      }
    }
    return charts
        .expandBundle(Wire.PackageBundle.newBuilder().addEntries(entry).build())
        .getEntries(0);
  }

  /** Returns {@code entry} as it reads under a renewal's manifest. */
  public static Wire.PackageBundle.Entry applyRenewal(
      Wire.PackageBundle.Entry entry, Wire.Renewal renewal) {
    Iterator<Integer> indexes = renewal.getStalenessIndexesList().iterator();
    Wire.Package.Builder payload =
        CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload()).toBuilder()
            .setWatermarkMask(renewal.getWatermarkMask())
            .setStalenessIndex(indexes.next());
    payload.getRecommendationsBuilderList().forEach(item -> item.setStalenessIndex(indexes.next()));
    if (payload.hasChart()) {
      indexes.forEachRemaining(
          payload.getChartBuilder().clearStalenessIndexes()::addStalenessIndexes);
    }
    return entry.toBuilder().setPayload(payload.build().toByteString()).build();
  }
}
