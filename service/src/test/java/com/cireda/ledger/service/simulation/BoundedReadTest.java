package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.matching.CandidateFilter;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.query.AuditTrail;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.versions.RecordGroups;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.MatchCandidate;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read ends by its bytes and its work, and is audited. The tests count the work. */
class BoundedReadTest {
  private static final String PERSON = "Maria Garcia Lopez; 1950-01-01; female";

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final MatchLedger matches = new MatchLedger(scenario);
  private final Cluster gateway = scenario.cluster.connectGateway(_ -> {});
  private final List<Read> reads = new ArrayList<>();

  /** The free bytes of {@link ChartMemory#READS} at each read of a large chart. */
  private final List<Integer> freeChartBytes = new ArrayList<>();

  private final Ledger measured =
      new Ledger(
          Reflection.newProxy(
              Cluster.class,
              (_, method, arguments) -> {
                if (method.getName().equals("readRows")) {
                  ((List<?>) arguments[1]).forEach(read -> reads.add((Read) read));
                } else if (method.getName().equals("readLargeRows")
                    && arguments[1] instanceof ChartRead) {
                  var field = ChartMemory.class.getDeclaredField("freeBytes");
                  field.setAccessible(true);
                  freeChartBytes.add(((Semaphore) field.get(ChartMemory.READS)).availablePermits());
                }
                return method.invoke(gateway, arguments);
              }));

  @Test
  void aPageOfCandidatesEndsByItsComparisons() {
    scenario
        .ledger
        .getSetup()
        .enrollMembers(
            ROOT,
            IntStream.range(0, 200)
                .mapToObj(index -> MatchLedger.parseMember("m" + index, PERSON))
                .toList());
    matches.sendStatements(
        "lab",
        false,
        IntStream.range(0, 200)
            .mapToObj(index -> MatchLedger.parseStatement("p" + index, PERSON))
            .toArray(PatientStatement[]::new));
    long asOf = matches.runMatcher();

    assertThat(readFirstPage(asOf).items()).hasSizeBetween(1, 1700);
    assertThat(matches.listCandidates(CandidateFilter.ALL, asOf, 10_000))
        .hasSize(2000)
        .doesNotHaveDuplicates();
  }

  @Test
  void aPageOfCandidatesEndsByItsBytes() {
    for (int index = 0; index < 8; index++) {
      Member.Builder member =
          MatchLedger.parseMember("m" + index, PERSON + "; 4HX2KM7WP19").toBuilder();
      for (int number = 0; number < 500; number++) {
        member.addIdentifiers(MatchLedger.toIdentifier("%0100d-%d".formatted(number, index)));
      }
      scenario.ledger.getSetup().enrollMembers(ROOT, List.of(member.build()));
    }
    long asOf = matches.runMatcher();

    assertThat(readFirstPage(asOf).items()).hasSizeBetween(1, 20);
    assertThat(matches.listCandidates(CandidateFilter.ALL, asOf, 10_000))
        .hasSize(28)
        .doesNotHaveDuplicates();
  }

  @Test
  void aPreviewReservesBothChartsBeforeItLoadsEither() {
    for (String memberId : List.of("small", "large")) {
      scenario.enrollMember(memberId);
      scenario.ingestBatch(
          "clinic",
          IntStream.range(0, memberId.equals("small") ? 3 : 5)
              .mapToObj(index ->
                  Fact.newBuilder()
                      .setSourceId("clinic")
                      .setPatientId(memberId)
                      .setRecordId(memberId + index)
                      .setRevision(1)
                      .setType(Fact.Type.CONDITION)
                      .setValidFrom(scenario.getTime())
                      .setDisplay("x".repeat(500_000))
                      .build())
              .toList(),
          OptionalLong.empty());
    }

    measured.getCandidates().previewMerge(ROOT, "small", "large", OptionalLong.empty());

    assertThat(freeChartBytes).hasSize(2).containsOnly(freeChartBytes.getFirst());
  }

  @Test
  void aDevicesPageReadsEachListedPackageAndEachMemberOnce() {
    int memberCount = 20;
    IntStream.range(0, memberCount).forEach(index -> scenario.enrollMember("m" + index));
    Principal device = scenario.ledger.getAccess().putDevice(ROOT, "lost", "nurse").principal();
    SyncService sync = scenario.ledger.getSync();
    var held = new ArrayList<HeldPackage>();
    for (int index = 0; index < 50; index++) {
      long time =
          sync.syncDevice(device, new SyncService.Request(List.of(), List.of(), true)).systemTime();
      held.add(new HeldPackage("m0", "%014x-0".formatted(time)));
      held.add(new HeldPackage("m0", "%014x-0".formatted(time - 1)));
    }
    sync.syncDevice(device, new SyncService.Request(List.of(), held, false));

    assertThat(
            measured
                .getCaseloads()
                .readDevice(ROOT, "lost", OptionalLong.empty())
                .value()
                .heldMemberIds())
        .hasSize(memberCount);
    assertThat(reads).hasSizeLessThan(2 * held.size());
  }

  @Test
  void eachReadOfAnUnlinkedPatientIsAudited() {
    Principal reader =
        scenario.ledger.getAccess().putUser(ROOT, "reader", Credential.Role.STEWARD).principal();
    var record = new RecordKey("lab", "unlinked", "order");

    scenario.ledger.getLatestVersions().listSentRows(reader, record);
    scenario.ledger.getLatestVersions().findLatestRevision(reader, record);
    scenario.ledger.getLatestVersions().findLatestUpdate(reader, "lab", "unlinked");
    scenario.ledger.getPatients().listMergedIds(reader, "lab", "unlinked", null);

    assertThat(
            scenario
                .ledger
                .getAuditTrail()
                .listRecords(
                    ROOT,
                    new AuditTrail.Filter("", "user:reader", TimeRange.ALL),
                    new PageRequest(OptionalLong.empty(), "", 100))
                .items())
        .map(AuditRecord::getDetail)
        .hasSize(4)
        .containsOnly("patientId 'unlinked' of source 'lab'");
  }

  @Test
  @KnownIssue(value = "RC48", failure = "the page's reads of one chart")
  void aPageOfReviewsReadsAChartOnce() {
    scenario.enrollMember("first");
    scenario.enrollMember("second");
    scenario.ingestFacts("first", "d order rx:860975 30; e lab loinc:33914-3 5 value=24");
    Action acceptance = scenario.createAcceptances("tablet").getFirst();
    var merge =
        IdentityChange.newBuilder()
            .setChangeId("merge")
            .setFromMemberId("second")
            .setIntoMemberId("first");
    scenario.ledger.getIdentity().commitChange(ROOT, merge.build());
    for (int index = 0; index < 20; index++) {
      scenario.syncDevice("tablet", List.of(acceptance), 0);
    }

    assertThat(
            measured
                .getReviews()
                .listReviews(ROOT, "", true, new PageRequest(OptionalLong.empty(), "", 200))
                .items())
        .isNotEmpty();
    assertThat(reads.stream().filter(ChartRead.class::isInstance).count())
        .as("the page's reads of one chart")
        .isLessThanOrEqualTo(1);
  }

  @Test
  void aBatchEndsByTheRecordsOfItsRetractedGroups() {
    Snapshot snapshot = new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
    var entries = new RecordEntries(snapshot, "lab", new Proposal());
    List<String> prefixes = IntStream.range(0, 21).mapToObj(index -> index + "/").toList();
    entries.loadEntries(prefixes);
    var retractions = new ArrayList<Fact>();
    for (String prefix : prefixes) {
      var group = RecordHolders.newBuilder();
      IntStream.range(0, 10_000).forEach(index -> group.addGroupedRecordIds(prefix + index));
      entries.putEntry(prefix, group.build());
      retractions.add(
          Fact.newBuilder()
              .setRecordId(prefix)
              .setRevision(2)
              .setPrefix(true)
              .setStatus(Fact.Status.RETRACTED)
              .build());
    }
    int readCount = scenario.cluster.getReadCount();

    assertThatThrownBy(() -> RecordGroups.trackGroups(retractions, entries))
        .hasMessageContaining("more than 200000 stored rows");
    assertThat(scenario.cluster.getReadCount()).isEqualTo(readCount);
  }

  private Page<MatchCandidate> readFirstPage(long asOf) {
    return scenario
        .ledger
        .getCandidates()
        .listCandidates(
            ROOT, CandidateFilter.ALL, new PageRequest(OptionalLong.of(asOf), "", 10_000));
  }
}
