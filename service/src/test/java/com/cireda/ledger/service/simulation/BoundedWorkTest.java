package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Changes;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits that keep one entry, request or page bounded. Member a has an alert. */
class BoundedWorkTest {
  private static final long START_TIME = TimeUnit.DAYS.toMicros(20_000);
  private static final Fact ALLERGY =
      Fact.newBuilder()
          .setSourceId("clinic")
          .setPatientId("a")
          .setRecordId("allergy")
          .setRevision(1)
          .setType(Fact.Type.ALLERGY)
          .setSystem("urn:drugs")
          .setCode("1")
          .setValidFrom(START_TIME)
          .build();

  private final Random random = new Random(0);
  private final SimulatedCluster cluster =
      new SimulatedCluster(random, new Scheduler(random), new Coverage(), START_TIME);
  private final Ledger ledger = new Ledger(cluster.connectGateway(_ -> {}));
  private Principal clinic;

  @BeforeEach
  void setUp() {
    ledger.getRules().bootstrapRules(RuleBundles.readBundledSource());
    var source = Source.newBuilder().setSourceId("clinic").setKind(Source.Kind.CLINIC);
    clinic = ledger.getAccess().putSource(ROOT, source.build()).principal();
    enrollMember("a", "First");
    ingestFacts(
        2,
        index ->
            index == 0
                ? ALLERGY.toBuilder()
                : ALLERGY.toBuilder().setRecordId("order").setType(Fact.Type.MEDICATION_ORDER));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reviewsOfManyActionsAreBoundedAndCountEveryAction(boolean mergesFirst) {
    Principal device = ledger.getAccess().putDevice(ROOT, "tablet", "clinician").principal();
    ledger.getSetup().grantUnscheduledAccess(device, "a", "Urgent visit");
    var action = createAcceptance(device).setNote("n".repeat(8000));
    for (int sync = 0; sync < 10; sync++) {
      List<Action> actions =
          Stream.generate(() -> action.setSequence(action.getSequence() + 1).build())
              .limit(60)
              .toList();
      ledger.getSync().syncDevice(device, new SyncService.Request(actions, List.of(), false));
    }
    if (mergesFirst) {
      enrollMember("b", "Other");
      ledger
          .getIdentity()
          .commitChange(
              ROOT,
              IdentityChange.newBuilder()
                  .setChangeId("merge")
                  .setFromMemberId("a")
                  .setIntoMemberId("b")
                  .build());
      assertThat(
              readPages(page ->
                  selectList(
                      ledger.getIdentity().traceChange(ROOT, "merge", page), Trace::actions)))
          .hasSize(600);
    }
    ingestFacts(1, _ -> ALLERGY.toBuilder().setRevision(2).setStatus(Fact.Status.RETRACTED));
    String holder = mergesFirst ? "b" : "a";
    enrollMember(holder, "Second");

    var scan =
        new Read.Scan(
            Keys.getPartition(holder, SimulatedNode.PARTITION_COUNT),
            Table.REVIEWS,
            Keys.FIRST,
            Keys.LAST,
            1,
            false);
    ReviewItems reviews =
        Messages.parseFirst(
            ReviewItems.parser(),
            cluster.readReplicas(cluster.getLastPosition().index(), List.of(scan)).getFirst());
    assertThat(reviews.getSerializedSize()).isLessThan(2 << 20);
    assertThat(reviews.getItemsList().getLast().getAction().getAction().getSequence())
        .isEqualTo(600);
    assertThat(reviews.getItemsList().stream().mapToLong(item -> 1 + item.getOmittedCount()).sum())
        .isEqualTo(600);
    assertThat(readPages(page -> ledger.getReads().listActions(ROOT, "a", page)))
        .hasSize(600)
        .isEqualTo(
            readPages(page ->
                selectList(
                    ledger.getExplanations().getChanges(ROOT, "a", START_TIME, page),
                    Changes::actions)));
  }

  @Test
  void reviewFindsActionsThatManyDownloadsAndLargeVersionsSeparate() {
    Principal device = ledger.getAccess().putDevice(ROOT, "tablet", "clinician").principal();
    ledger.getSetup().grantUnscheduledAccess(device, "a", "Urgent visit");
    for (int sequence = 1; sequence <= 3; sequence++) {
      Action.Builder acceptance = createAcceptance(device).setSequence(sequence);
      int version =
          ledger
              .getReads()
              .getAdvice(ROOT, "a", OptionalLong.empty())
              .value()
              .recommendations()
              .getFirst()
              .id()
              .version();
      Action action = acceptance.setRecommendationVersion(version).build();
      ledger
          .getSync()
          .syncDevice(device, new SyncService.Request(List.of(action), List.of(), false));
      for (int download = 0; download < 70; download++) {
        if (download < 8) {
          String recordId = sequence + "-" + download;
          ingestFacts(
              1,
              _ ->
                  ALLERGY.toBuilder()
                      .setRecordId(recordId)
                      .setType(Fact.Type.MEDICATION_ORDER)
                      .setDisplay("d".repeat(16_000)));
        }
        var _ = createAcceptance(device);
      }
    }
    long correctedAt = cluster.getLastPosition().systemTime();

    ingestFacts(1, _ -> ALLERGY.toBuilder().setRevision(1000).setStatus(Fact.Status.RETRACTED));

    assertThat(
            ledger
                .getSync()
                .syncDevice(
                    device, new SyncService.Request(List.of(), List.of(), true, correctedAt))
                .notices())
        .hasSize(3);
  }

  @Test
  void pagesOfFactsAndQuarantineItemsEndAtTheByteLimit() {
    ingestFacts(
        300, index -> ALLERGY.toBuilder().setRecordId("r" + index).setDisplay("d".repeat(16_000)));
    List<QuarantineItem> items =
        IntStream.range(0, 5)
            .mapToObj(index ->
                QuarantineItem.newBuilder()
                    .setQuarantineId("q" + index)
                    .setContent("c".repeat(1 << 20))
                    .build())
            .toList();
    ingestBatch(List.of(), items);

    var filter = new ReadService.FactFilter(true, OptionalLong.empty());
    assertThat(readPages(page -> ledger.getReads().listFacts(ROOT, "a", filter, page)))
        .hasSize(302);
    assertThat(readPages(page -> ledger.getReads().listQuarantined(ROOT, "clinic", page)))
        .hasSize(5);
  }

  @Test
  void rowsOfARecordThatNamesTooManyPatientsAreQuarantinedOnce() {
    for (int copy = 0; copy < 2; copy++) {
      ingestFacts(
          100,
          index ->
              ALLERGY.toBuilder()
                  .setRecordId("shared")
                  .setPatientId("p" + index)
                  .setRevision(1 + index));
    }
    assertThat(listQuarantined())
        .hasSize(100 - 16)
        .allMatch(item ->
            item.getCause().contains("has named 16 patients")
                && item.getContent().contains(item.getPatientIds(0)));
  }

  @Test
  void evidencePastItsLimitIsCounted() {
    ingestFacts(
        100, index -> ALLERGY.toBuilder().setRecordId("r" + index).setDisplay("d".repeat(16_000)));
    enrollMember("a", "Second");

    var page = new PageRequest(OptionalLong.empty(), "", 10);
    RecommendationVersion version =
        ledger
            .getExplanations()
            .listVersions(ROOT, "a", "a:drug-allergy", page)
            .value()
            .getLast()
            .version();
    assertThat(version.getSupportingCount()).isEqualTo(9);
    assertThat(version.getSupportingOmittedCount()).isEqualTo(102 - 9);
  }

  @Test
  void resolutionOfTooManyLargeItemsIsRefused() {
    var item = QuarantineItem.newBuilder().setContent("c".repeat(1 << 20));
    List<String> ids = IntStream.range(0, 33).mapToObj(index -> "q" + index).toList();
    ids.forEach(id -> ingestBatch(List.of(), List.of(item.setQuarantineId(id).build())));

    var batch =
        new IngestionService.Batch("clinic", List.of(), OptionalLong.empty(), List.of(), ids);
    assertThatThrownBy(() -> ledger.getIngestion().ingestBatch(clinic, "clinic", _ -> batch))
        .hasMessageContaining("name fewer");
  }

  @Test
  void excessReissuesAreQuarantined() {
    ingestFacts(1, _ -> ALLERGY.toBuilder().setRevision(2).setStatus(Fact.Status.RETRACTED));
    ingestFacts(150, index -> ALLERGY.toBuilder().setValue(index).setReissueRevision(3 + index));
    assertThat(listQuarantined()).hasSize(50);
  }

  @Test
  void enrolmentWithSwappedIdentifierFieldsIsRefused() {
    List<Member> members =
        IntStream.range(0, 100)
            .mapToObj(index ->
                Member.newBuilder()
                    .setMemberId("m" + index)
                    .addIdentifiers(
                        Identifier.newBuilder().setSourceId("p" + index).setPatientId("clinic"))
                    .build())
            .toList();
    assertThatThrownBy(() -> ledger.getSetup().enrollMembers(ROOT, members))
        .hasMessageContaining("100 unregistered sources");
  }

  @Test
  void memberWithManyVersionsHasAShortRowAndKeepsEveryAnswer() {
    long[] times =
        IntStream.range(0, 300)
            .mapToLong(index -> enrollMember("a", "n".repeat(500) + index))
            .toArray();
    for (int index = 0; index < times.length; index++) {
      assertThat(
              ledger
                  .getReads()
                  .getMember(ROOT, "a", OptionalLong.of(times[index]))
                  .value()
                  .member()
                  .getDemographics()
                  .getName())
          .endsWith("n" + index);
    }
    assertThatThrownBy(() -> ledger.getReads().getMember(ROOT, "a", OptionalLong.of(START_TIME)))
        .hasMessageContaining("not enrolled");
    assertThat(cluster.pickNode().dumpRows())
        .filteredOn(row -> row.startsWith("MEMBERS "))
        .singleElement()
        .matches(row -> row.length() < 64 << 10);
  }

  /** Syncs, and accepts the alert in the new package. */
  private Action.Builder createAcceptance(Principal device) {
    String packageId =
        ledger
            .getSync()
            .syncDevice(device, new SyncService.Request(List.of(), List.of(), true))
            .packages()
            .getFirst()
            .issued()
            .getPackageId();
    return Action.newBuilder()
        .setMemberId("a")
        .setPackageId(packageId)
        .setRecommendationId("a:drug-allergy")
        .setRecommendationVersion(1)
        .setKind(Action.Kind.ACCEPT);
  }

  private long enrollMember(String memberId, String name) {
    var member =
        Member.newBuilder()
            .setMemberId(memberId)
            .setDemographics(Demographics.newBuilder().setName(name))
            .addIdentifiers(Identifier.newBuilder().setSourceId("clinic").setPatientId(memberId));
    return ledger.getSetup().enrollMembers(ROOT, List.of(member.build()));
  }

  private void ingestFacts(int factCount, IntFunction<Fact.Builder> createFact) {
    ingestBatch(
        IntStream.range(0, factCount).mapToObj(createFact).map(Fact.Builder::build).toList(),
        List.of());
  }

  private void ingestBatch(List<Fact> facts, List<QuarantineItem> items) {
    ledger
        .getIngestion()
        .ingestBatch(
            clinic,
            "clinic",
            _ ->
                new IngestionService.Batch(
                    "clinic", facts, OptionalLong.empty(), items, List.of()));
  }

  private List<QuarantineItem> listQuarantined() {
    return ledger
        .getReads()
        .listQuarantined(ROOT, "clinic", new PageRequest(OptionalLong.empty(), "", 10_000))
        .items();
  }

  private static <T, I> Page<I> selectList(AsOf<T> page, Function<T, List<I>> getItems) {
    return new Page<>(page.asOf(), getItems.apply(page.value()), page.nextCursor());
  }

  /** Joins the pages of a list that only the byte limit can split. */
  private static <T> List<T> readPages(Function<PageRequest, Page<T>> reader) {
    Page<T> page = reader.apply(new PageRequest(OptionalLong.empty(), "", 10_000));
    assertThat(page.nextCursor()).isNotNull();
    var items = new ArrayList<>(page.items());
    while (page.nextCursor() != null) {
      page = reader.apply(new PageRequest(OptionalLong.of(page.asOf()), page.nextCursor(), 10_000));
      items.addAll(page.items());
    }
    return items;
  }
}
