package com.cireda.ledger.cli.acceptance;

import static com.cireda.ledger.testing.LossyProxy.UNLIMITED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.PackageView;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.tablet.TabletState;
import com.cireda.ledger.client.tablet.TabletStorage;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.testing.LossyProxy;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The Java tablet's renewals, resumed downloads and news, under the history checker. */
class IncrementalSyncTest {
  @RegisterExtension final TestLedger ledger = new TestLedger();

  private final MemoryTabletStorage storage = new MemoryTabletStorage();
  private List<String> memberIds;
  private String deviceId;
  private String token;
  private Tablet tablet;

  private void downloadCaseload(int memberCount) {
    memberIds =
        IntStream.range(0, memberCount)
            .mapToObj(index -> ledger.enrollMemberWithAlert("p" + index))
            .toList();
    deviceId = ledger.toId("tablet");
    token = ledger.getAdmin().registerDevice(deviceId, deviceId);
    ledger.scheduleVisits(deviceId, memberIds);
    tablet = openTablet(ledger.getTransport(), storage);
    syncTablet();
  }

  private Tablet openTablet(Transport transport, TabletStorage tabletStorage) {
    return new Tablet(
        new DeviceClient(transport, deviceId, token), tabletStorage, InstantSource.system());
  }

  /** Returns the members whose package is new. */
  private List<String> syncTablet() {
    List<String> heldIds =
        tablet.getPackages().stream().map(view -> view.payload().packageId()).toList();
    assertThat(tablet.sync().failure()).isNull();
    return tablet.getPackages().stream()
        .map(PackageView::payload)
        .filter(payload -> !heldIds.contains(payload.packageId()))
        .map(MemberPackage::memberId)
        .toList();
  }

  private MemberPackage getPayload(int index) {
    return tablet.findPackage(memberIds.get(index)).orElseThrow().payload();
  }

  private JsonNode readRenewal(MemberPackage payload, Instant asOf) {
    return ledger
        .getAdmin()
        .get(
            "/v1/members/%s/packages/%s/renewal?asOf=%s"
                .formatted(payload.memberId(), payload.packageId(), asOf))
        .path("payload");
  }

  @Test
  void syncRecordsEveryStageAndItsLogEntry() {
    downloadCaseload(1);
    List<String> series =
        Stream.concat(
                Stream.of("parse", "plan", "commit", "rows", "assemble", "render")
                    .map(stage -> "cireda_sync_stage_seconds_count{stage=\"" + stage + "\"}"),
                Stream.of("cireda_sync_entries_total"))
            .toList();
    Map<String, Double> earlierCounts = Maps.toMap(series, this::sumSeries);

    // The second sync outlasts the rendering of the first.
    syncTablet();
    syncTablet();

    earlierCounts.forEach(
        (name, count) -> assertThat(sumSeries(name)).as(name).isGreaterThan(count));
  }

  private double sumSeries(String name) {
    return ledger.getClusterFile().nodes().stream()
        .map(node ->
            ledger.getTransport().sendOnce(Request.get("/metrics", null), node.url()).join())
        .flatMap(attempt -> new String(attempt.reply().decodeBody(), UTF_8).lines())
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  @Test
  void syncWithoutNewsRenewsAndIsAnswerableAsOfAnyTime() {
    downloadCaseload(2);
    MemberPackage issued = getPayload(0);
    var renewals = new ArrayList<MemberPackage>();
    for (int count = 0; count < 3; count++) {
      ledger.sendWatermarks(TestLedger.KINDS);
      assertThat(syncTablet()).isEmpty();
      renewals.add(getPayload(0));
    }

    assertThat(renewals.getFirst().staleAt()).isAfter(issued.staleAt());
    assertThat(renewals.getFirst().expiresAt()).isAfter(issued.expiresAt());
    assertThat(
            openTablet(ledger.getTransport(), storage)
                .findPackage(issued.memberId())
                .map(PackageView::payload))
        .contains(renewals.getLast());
    assertThat(ledger.readList(issued.memberId(), "packages", null)).hasSize(1);
    assertThat(readRenewal(issued, issued.systemTime()).isMissingNode()).isTrue();
    for (MemberPackage shown : renewals) {
      assertThat(
              Json.MAPPER.convertValue(
                  readRenewal(issued, shown.systemTime()), MemberPackage.class))
          .usingRecursiveComparison()
          .ignoringFieldsMatchingRegexes(".*qualifiers") // JSON omits an empty list.
          .isEqualTo(shown);
    }
  }

  @Test
  void anyChangeOfContentIssuesThatPackageAgain() {
    downloadCaseload(3);
    MemberPackage renamed = getPayload(0);
    Member member = ledger.createMember("p0");
    ledger
        .getAdmin()
        .enrollMembers(
            List.of(
                new Member(
                    member.memberId(),
                    "Renamed",
                    member.birthDate(),
                    member.sex(),
                    null,
                    member.identifiers())));
    assertThat(syncTablet()).as("after a change of name").containsExactly(memberIds.get(0));
    assertThat(readRenewal(renamed, ledger.readTime()).isMissingNode()).isTrue();

    MemberPackage renewed = getPayload(1);
    ledger.sendFacts("lab", ledger.createFacts("p1").createPotassium("k", 1, 4.1));
    assertThat(syncTablet())
        .as("after a change of the chart alone")
        .containsExactly(memberIds.get(1));
    Instant beforeReissue = getPayload(1).systemTime().minusNanos(1000);
    assertThat(Instant.parse(readRenewal(renewed, beforeReissue).path("systemTime").asText()))
        .as("the last renewal before the package was issued again")
        .isEqualTo(renewed.systemTime());

    ledger.sendFacts("lab", ledger.createFacts("p2").createEgfr(2, 20));
    assertThat(syncTablet()).as("after a new version").containsExactly(memberIds.get(2));

    MemberPackage shown = getPayload(0);
    tablet.recordDecision(
        shown,
        shown.recommendations().getFirst(),
        new Decision("defer", null, null, ledger.readTime().plus(Duration.ofMinutes(10))));
    assertThat(syncTablet()).as("after a decision").containsExactly(memberIds.get(0));
    ledger.advanceClock(Duration.ofMinutes(11));
    assertThat(syncTablet()).as("after the deferral's end").containsExactly(memberIds.get(0));

    ledger.advanceClock(Duration.ofHours(60), "lab");
    assertThat(syncTablet()).as("after a source fell behind").hasSize(3);
    assertThat(syncTablet()).isEmpty();
    assertThat(tablet.getPackages()).allMatch(PackageView::isStale);
  }

  @Test
  void aVersionHasTheWatermarksOfAllItsSources() {
    ledger.skipChecker(); // It knows only the shared sources.
    downloadCaseload(1);
    Member member = ledger.createMember("p0");
    List<String> sourceIds =
        IntStream.range(0, 12).mapToObj(index -> ledger.toId("lab" + index)).toList();
    for (String sourceId : sourceIds) {
      var _ = ledger.getAdmin().putSource(sourceId, new Source("lab", null, "linked", null));
    }
    ledger
        .getAdmin()
        .enrollMembers(
            List.of(
                new Member(
                    member.memberId(),
                    member.name(),
                    member.birthDate(),
                    member.sex(),
                    null,
                    sourceIds.stream().map(id -> new Identifier(id, "p0")).toList())));
    ledger.sendFacts("lab", ledger.createFacts("p0").createEgfr(2, 20));
    syncTablet();

    assertThat(getPayload(0).recommendations().getFirst().watermarks().keySet())
        .containsAll(sourceIds);
  }

  @Test
  void anotherDevicesDownloadKeepsARenewalAndItsDecisionConflicts() {
    downloadCaseload(1);
    String otherId = ledger.toId("other");
    var other =
        new Tablet(
            new DeviceClient(
                ledger.getTransport(),
                otherId,
                ledger.getAdmin().registerDevice(otherId, deviceId)),
            new MemoryTabletStorage(),
            InstantSource.system());
    other.sync();
    assertThat(syncTablet()).isEmpty();

    for (Tablet deciding : List.of(other, tablet)) {
      MemberPackage shown = deciding.getPackages().getFirst().payload();
      deciding.recordDecision(shown, shown.recommendations().getFirst(), Decision.of("accept"));
    }
    other.sync();
    assertThat(tablet.sync().results())
        .extracting(SyncReply.Result::reason)
        .containsExactly("alreadyDecided");
  }

  /** The reply has a verdict, a recall, a renewal and three packages. */
  @Test
  @Tag("slow")
  void replyThatIsCutAtAnyByteShowsNothingAsFresherThanItIs(@TempDir Path directory)
      throws Exception {
    downloadCaseload(4);
    MemberPackage decided = getPayload(0);
    tablet.recordDecision(decided, decided.recommendations().getFirst(), Decision.of("accept"));
    ledger.sendFacts("lab", ledger.createFacts("p1").createEgfr(2, 20));
    MemberPackage recalled = getPayload(2);
    ledger
        .getAdmin()
        .mergeMembers(
            new Merge(
                ledger.toId("merge"), ledger.enrollMember("q"), recalled.memberId(), "one person"));
    TabletState before = storage.loadState();
    List<MemberPackage> earlier = tablet.getPackages().stream().map(PackageView::payload).toList();

    var attempts = new CopyOnWriteArrayList<Attempt>();
    try (var transport =
        new Transport(ledger.getClusterFile().toTransportOptions().withListener(attempts::add))) {
      tablet = openTablet(transport, storage);
      assertThat(syncTablet()).hasSize(3);
      transport.awaitAttempts();
    }
    attempts.forEach(ledger.getRecordedTransport()::recordAttempt);
    List<MemberPackage> current = tablet.getPackages().stream().map(PackageView::payload).toList();
    byte[] reply =
        attempts.stream()
            .map(Attempt::reply)
            .filter(received -> received != null && received.status() == 200)
            .findFirst()
            .orElseThrow()
            .decodeBody();

    var currentCounts = new TreeSet<Long>();
    try (var gateway = new TruncatingGateway(reply, directory)) {
      for (int byteCount = 0; byteCount < reply.length; byteCount++) {
        var cutStorage = new MemoryTabletStorage();
        cutStorage.saveState(before);
        assertThat(openTablet(gateway.truncateAfter(byteCount), cutStorage).sync().isComplete())
            .isFalse();

        Tablet restarted = openTablet(ledger.getTransport(), cutStorage);
        List<PackageView> views = restarted.getPackages();
        if (restarted.getPendingActions().isEmpty()) {
          assertThat(views)
              .as("after %d bytes", byteCount)
              .allMatch(view -> current.contains(view.payload()) != view.isStale())
              .allMatch(
                  view -> current.contains(view.payload()) || earlier.contains(view.payload()))
              .noneMatch(view -> view.payload().equals(recalled));
        } else {
          assertThat(views).map(PackageView::payload).isEqualTo(earlier);
        }
        currentCounts.add(views.stream().filter(view -> current.contains(view.payload())).count());
      }
    }
    assertThat(currentCounts).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void downloadResumesOverConnectionsThatAreCut() throws IOException {
    downloadCaseload(1);
    List<String> addedIds =
        IntStream.range(0, 150)
            .parallel()
            .mapToObj(index -> ledger.enrollMemberWithAlert("q" + index))
            .toList();
    ledger.scheduleVisits(deviceId, addedIds);
    URI gateway = ledger.getClusterFile().nodes().getFirst().url();
    var address = new InetSocketAddress(gateway.getHost(), gateway.getPort());
    var attempts = new CopyOnWriteArrayList<Attempt>();
    try (var proxy = new LossyProxy(new InetSocketAddress(gateway.getHost(), 0), address);
        var transport =
            new Transport(
                ledger
                    .getClusterFile()
                    .toTransportOptions()
                    .withGateways(List.of(URI.create("https://127.0.0.1:" + proxy.getPort())))
                    .withListener(attempts::add))) {
      proxy.setLimits(UNLIMITED, 12_000);
      tablet = openTablet(transport, storage);

      assertThat(syncTablet()).hasSameSizeAs(addedIds);
      assertThat(proxy.getCutCount()).isPositive();
      transport.awaitAttempts();
    }
    for (Attempt attempt : attempts) {
      ledger
          .getRecordedTransport()
          .recordAttempt(
              new Attempt(
                  attempt.request(),
                  attempt.number(),
                  gateway,
                  attempt.sent(),
                  attempt.startNanos(),
                  attempt.endNanos(),
                  attempt.reply(),
                  attempt.failure()));
    }
    assertThat(ledger.readList(tablet.getPackages().get(1).payload().memberId(), "packages", null))
        .hasSize(1);
  }

  @Test
  void connectedTabletIsToldOfAnAlertARecallAndAVisit() throws InterruptedException {
    downloadCaseload(1);
    String unscheduledId = ledger.enrollMemberWithAlert("q");
    String duplicateId = ledger.enrollMember("r");
    ledger.sendFacts("lab", ledger.createFacts("p0").createSodium(1));
    assertThat(tablet.awaitNews(Duration.ofSeconds(1))).isFalse();

    for (Runnable change :
        List.<Runnable>of(
            () -> ledger.sendFacts("lab", ledger.createFacts("p0").createEgfr(2, 20)),
            () ->
                ledger
                    .getAdmin()
                    .mergeMembers(
                        new Merge(
                            ledger.toId("merge"), duplicateId, memberIds.getFirst(), "one person")),
            () -> ledger.scheduleVisits(deviceId, List.of(unscheduledId)))) {
      change.run();
      assertThat(tablet.awaitNews(Duration.ofMinutes(1))).isTrue();
      assertThat(syncTablet()).hasSize(1);
    }
    assertThat(tablet.awaitNews(Duration.ofSeconds(1))).isFalse();
  }

  @Test
  void aRevocationBeforeThePollIsNewsOnce() throws InterruptedException {
    ledger.skipChecker(); // It does not model revocations.
    downloadCaseload(1);
    ledger.getAdmin().post("/v1/credentials/revocations", Map.of("kind", "device", "id", deviceId));

    assertThat(tablet.awaitNews(Duration.ofSeconds(10))).isTrue();

    assertThat(tablet.sync().failure()).hasMessageContaining("401");
    assertThat(tablet.getPackages()).isEmpty();
    assertThat(tablet.awaitNews(Duration.ofSeconds(1))).isFalse();
  }

  @Test
  void aReassignmentIsNewsOnce() throws InterruptedException {
    ledger.skipChecker(); // It does not model reassignments.
    downloadCaseload(1);
    ledger.getAdmin().registerDevice(deviceId, ledger.toId("successor"));

    assertThat(tablet.awaitNews(Duration.ofSeconds(10))).isTrue();

    assertThat(tablet.sync().recalls()).hasSize(1);
    assertThat(tablet.awaitNews(Duration.ofSeconds(2))).isFalse();
  }

  @Test
  void syncCarriesAnUnscheduledAccessUpToTheCliniciansLimit() {
    ledger.skipChecker(); // Its schedule does not know an access inside a sync.
    downloadCaseload(1);
    List<String> unscheduledIds =
        IntStream.range(0, 42).mapToObj(index -> ledger.enrollMember("q" + index)).toList();
    ledger
        .getTransport()
        .execute(
            Request.of(
                "PUT",
                "/v1/clinicians/" + deviceId + "/access-limit",
                ledger.getClusterFile().adminToken(),
                Map.of("maxCount", 41)));

    unscheduledIds.subList(0, 41).forEach(memberId -> tablet.syncWithAccess(memberId, "On call"));
    assertThatThrownBy(() -> tablet.syncWithAccess(unscheduledIds.getLast(), "On call"))
        .isInstanceOfSatisfying(
            ApiException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo("accessLimitReached"));
    assertThat(tablet.getPackages()).hasSize(42);
  }
}
