package com.cireda.ledger.simulator.checker.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownContentTest {
  private final List<Wire.PackageBundle.Entry> entries =
      List.of(createEntry("a", 7), createEntry("b", 9));
  private final KnownContent content = new KnownContent();
  private final List<PackageSummary> held = receivePackages();

  @Test
  void offerEqualsThatOfTheClient() {
    var request =
        new SyncRequest(
            List.of(),
            held.stream()
                .map(item -> new SyncRequest.Held(item.memberId(), item.packageId()))
                .toList(),
            null,
            null,
            null,
            List.of(),
            false,
            false);
    var options = Wire.Incremental.getDefaultInstance();

    assertThat(
            content.createOffer(held, "p-b"::equals).setIncremental(options).build().toByteArray())
        .isEqualTo(
            CompactCodec.encodeRequest(request, new HeldPackages(entries.subList(1, 2)), options));
  }

  @Test
  void selectionDropsTheOtherPackages() {
    KnownContent selected = content.selectPackages(List.of("p-b"));
    byte[] request = content.createOffer(held, _ -> true).build().toByteArray();

    assertThat(
            selected
                .expandIncremental(request, createRenewal(1))
                .getHead()
                .getRenewal()
                .getEntriesList())
        .containsExactly(entries.getLast());
    assertThatThrownBy(() -> selected.expandIncremental(request, createRenewal(0)))
        .hasMessageContaining("p-a");
  }

  @Test
  void summaryHasTheNewestArrivalAndTheShortenedSections() {
    assertThat(held)
        .extracting(PackageSummary::chart)
        .containsExactly(new ChartSummary(107, 0b10), new ChartSummary(109, 0b10));
  }

  private List<PackageSummary> receivePackages() {
    var reply = Wire.IncrementalReply.newBuilder();
    ByteString manifest =
        Wire.Manifest.newBuilder()
            .addStalenesses(Wire.Staleness.getDefaultInstance())
            .build()
            .toByteString();
    entries.forEach(entry -> reply.addPackagesBuilder().setManifest(manifest).addEntries(entry));
    return SyncReply.summarize(content.expandIncremental(new byte[0], reply.build()))
        .listSummaries();
  }

  private static Wire.IncrementalReply createRenewal(int heldIndex) {
    return Wire.IncrementalReply.newBuilder()
        .setHead(Wire.IncrementalReply.Head.newBuilder().addRenewedIndexes(heldIndex))
        .build();
  }

  private static Wire.PackageBundle.Entry createEntry(String memberId, int number) {
    var payload =
        Wire.Package.newBuilder()
            .setPackageId("p-" + memberId)
            .setMemberId(memberId)
            .setContentTag(number)
            .setChart(Wire.ChartFlags.getDefaultInstance());
    var chart =
        Wire.Chart.newBuilder()
            .addSections(Wire.Chart.Section.getDefaultInstance())
            .addSections(Wire.Chart.Section.newBuilder().setOmittedCount(3))
            .addAllSystemTimeDeltas(List.of(100L, (long) number, -50L));
    return Wire.PackageBundle.Entry.newBuilder()
        .setPayload(payload.build().toByteString())
        .addVersions(Wire.Content.newBuilder().setPlain(chart.build().toByteString()))
        .build();
  }
}
