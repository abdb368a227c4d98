package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.evaluation.InheritanceRead;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ExtraField;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.advice.StandingVersions;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.reviews.ActionSummarizer;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.IncompleteScanReview;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.QueueItem;
import com.cireda.ledger.service.view.Recall;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Requests over many large rows read only a few of them at a time, and bound their replies. */
class LargeRowTest {
  private static final long START_TIME = TimeUnit.DAYS.toMicros(20_000);
  private static final int MEMBER_COUNT = 16;
  private static final String MEGABYTE = "x".repeat(1 << 20);

  private final Random random = new Random(0);
  private final SimulatedCluster cluster =
      new SimulatedCluster(random, new Scheduler(random), new Coverage(), START_TIME);
  private final Cluster gateway = cluster.connectGateway(_ -> {});
  private final Cluster measured =
      Reflection.newProxy(
          Cluster.class,
          (_, method, arguments) -> {
            Object result = method.invoke(gateway, arguments);
            this.releaseCount += method.getName().equals("releaseMemory") ? 1 : 0;
            this.reservedBytes +=
                method.getName().equals("reserveMemory") ? (long) arguments[0] : 0;
            if (method.getName().equals("readRows")) {
              recordAnswers((List<?>) result);
            }
            return result;
          });
  private final Ledger ledger = new Ledger(measured);
  private Principal clinic;
  private Principal device;
  private List<PackageView> packages;
  private long maxReadBytes;
  private int releaseCount;
  private long reservedBytes;

  @BeforeEach
  void setUp() {
    ledger.getRules().bootstrapRules(RuleBundles.readBundledSource());
    var source = Source.newBuilder().setSourceId("clinic").setKind(Source.Kind.CLINIC);
    clinic = ledger.getAccess().putSource(ROOT, source.build()).principal();
    device = ledger.getAccess().putDevice(ROOT, "tablet", "clinician").principal();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      String id = "m" + index;
      var identifier = Identifier.newBuilder().setSourceId("clinic").setPatientId(id);
      ledger
          .getSetup()
          .enrollMembers(
              ROOT,
              List.of(Member.newBuilder().setMemberId(id).addIdentifiers(identifier).build()));
      ingestFact(id, Fact.Type.ALLERGY, 1, "");
      ingestFact(id, Fact.Type.MEDICATION_ORDER, 1, "");
      ledger.getSetup().grantUnscheduledAccess(device, id, "Visit");
    }
    packages = syncDevice(List.of(), List.of()).packages();
  }

  @AfterEach
  void assertReadsWereBounded() {
    assertThat(maxReadBytes).isLessThan(4 << 20);
  }

  @Test
  void loaderStreamsEventsWithLargeActions() {
    saveLargeActions();
    assertThat(new StandingVersions(measured, true).readNextDevice(_ -> true))
        .toIterable()
        .hasSize(MEMBER_COUNT);
  }

  @Test
  void loaderStreamsLargeVersions() {
    enlargeEvidence();
    syncDevice(List.of(), List.of());
    assertThat(new StandingVersions(measured, true).readNextDevice(_ -> true))
        .toIterable()
        .hasSize(MEMBER_COUNT);
  }

  @Test
  void syncOmitsTheLatestVisitsPastItsByteLimit() {
    enlargeEvidence();
    SyncReply reply = syncDevice(List.of(), List.of());
    assertThat(reply.packages()).hasSize(12);
    assertThat(reply.visitsOmittedFrom())
        .hasValue(packages.get(12).issued().getVisits(0).getStart());
  }

  @Test
  void largePackagesDoNotDisplaceTheOrdinaryOnesOfLaterVisits() {
    enlargeEvidence();
    ingestFact("m14", Fact.Type.ALLERGY, 3, "");
    SyncReply reply = syncDevice(List.of(), List.of());
    assertThat(reply.packages())
        .map(view -> view.advice().member().getMemberId())
        .hasSize(13)
        .endsWith("m11", "m14");
    assertThat(reply.visitsOmittedFrom())
        .hasValue(packages.get(12).issued().getVisits(0).getStart());
  }

  @Test
  void resendStreamsTheSavedActionsAndKeepsNoneOfTheirContent() {
    List<Action> saved = saveLargeActions();
    List<Action> resent =
        saved.stream().map(action -> action.toBuilder().clearExtraFields().build()).toList();
    assertThat(syncDevice(resent, List.of()).results())
        .hasSize(MEMBER_COUNT)
        .allMatch(result ->
            result.getDetail().endsWith(": photo") && result.action().getSerializedSize() < 1000);
    List<Action> reused =
        resent.stream().map(action -> action.toBuilder().setNote("Other").build()).toList();
    assertThatThrownBy(() -> syncDevice(reused, List.of()))
        .hasMessage("sequence 1 is already saved with other content");
  }

  @Test
  void heldPackagesOfOneSyncShareARead() {
    String packageId =
        syncDevice(List.of(createLargeAction(1, packages.getFirst())), List.of())
            .packages()
            .getFirst()
            .issued()
            .getPackageId();
    var merge =
        IdentityChange.newBuilder()
            .setChangeId("merge")
            .setFromMemberId("m1")
            .setIntoMemberId("m0");
    ledger.getIdentity().commitChange(ROOT, merge.build());
    List<HeldPackage> held =
        IntStream.range(0, 200)
            .mapToObj(number -> new HeldPackage("m0", packageId.replaceFirst("-0$", "-" + number)))
            .toList();
    assertThat(syncDevice(List.of(), held).recalls())
        .map(Recall::held)
        .containsExactly(held.getFirst());
  }

  @Test
  void conflictsCountTheirChangesPastTheLimitAndReviewPagesListThemAll() {
    enlargeEvidence();
    List<Action> actions =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(index -> createAction(index + 1, packages.get(index / 2)).build())
            .toList();
    Collection<Explanation> explanations = syncDevice(actions, List.of()).explanations().values();
    assertThat(explanations)
        .hasSize(MEMBER_COUNT)
        .allMatch(item -> item.changes().size() + item.omittedCount() == 2);
    assertThat(explanations.stream().mapToInt(item -> item.changes().size()).sum()).isEqualTo(4);

    int reviewCount = 0;
    for (String cursor = ""; cursor != null; ) {
      Page<QueueItem> page =
          ledger
              .getReviews()
              .listReviews(ROOT, "", true, new PageRequest(OptionalLong.empty(), cursor, 200));
      List<ExplainedReview> reviews =
          Lists.newArrayList(Iterables.filter(page.items(), ExplainedReview.class));
      assertThat(reviews)
          .map(review -> review.explanation().changes().size())
          .hasSizeLessThanOrEqualTo(2)
          .doesNotContain(0);
      reviewCount += reviews.size();
      cursor = page.nextCursor();
    }
    assertThat(reviewCount).isEqualTo(MEMBER_COUNT);
  }

  @Test
  void revisionsThatOutliveTheirChartAreReservedOnce() {
    for (int revision = 2; revision <= 13; revision++) {
      ingestFact("m0", Fact.Type.ALLERGY, revision, MEGABYTE);
    }
    reservedBytes = 0;

    var latest =
        ledger
            .getLatestVersions()
            .findLatestRevision(clinic, new RecordKey("clinic", "m0", "m0" + Fact.Type.ALLERGY));

    assertThat(latest.value().orElseThrow().revision()).isEqualTo(13);
    assertThat(reservedBytes).isBetween(12L << 20, 13L << 20);
  }

  @Test
  void previewStreamsEventsAndReleasesEachBatch() {
    saveLargeActions();
    ledger
        .getRules()
        .previewBundle(
            ROOT, RuleBundles.readBundledSource(), new PageRequest(OptionalLong.empty(), "", 200));
    assertThat(releaseCount).isEqualTo(2);
  }

  /** Apply runs the same scan for a retraction, while the partition's other members wait. */
  @Test
  void findingAMembersActionsReadsLittleMoreThanItSelects() {
    for (int sequence = 1; sequence <= 32; sequence++) {
      syncDevice(List.of(createLargeAction(sequence, packages.getFirst())), List.of());
    }

    assertThat(countBytesScannedByAMerge()).isLessThan(16 << 20);
  }

  /** Reads of the partition, and its syncs that need a worker, wait for this scan. */
  @Test
  void scanDoesNotGrowWithTheActionsThatItOnlyCounts() {
    for (int round = 0; round < 3; round++) {
      syncSmallActions(round * 300_000L, (round + 1) * 300_000L);
      new ActionSummarizer(gateway).summarizeMember("m0");

      // Each round adds 1.7 MB of events. The selected actions can span two summaries.
      assertThat(countBytesScannedByAMerge()).isLessThan(3 << 19);
    }
  }

  @Test
  @Tag("slow")
  void anEntryThatLeavesActionsUnexaminedOpensOneReview() {
    syncSmallActions(0, 4_200_000);

    ingestFact(createFact("m0", Fact.Type.ALLERGY, 2).setStatus(Fact.Status.RETRACTED));
    syncDevice(List.of(), List.of());
    ledger
        .getIdentity()
        .commitChange(
            ROOT,
            IdentityChange.newBuilder()
                .setChangeId("merge")
                .setFromMemberId("m0")
                .setIntoMemberId("m1")
                .build());

    assertThat(listIncompleteScans("m0")).hasSize(1);
    assertThat(listIncompleteScans("m1"))
        .map(review -> review.member().getMemberId())
        .containsExactly("m0", "m1");
  }

  private List<IncompleteScanReview> listIncompleteScans(String memberId) {
    var reviews = new ArrayList<IncompleteScanReview>();
    for (String cursor = ""; cursor != null; ) {
      var page =
          new Ledger(gateway)
              .getReviews()
              .listReviews(
                  ROOT, memberId, true, new PageRequest(OptionalLong.empty(), cursor, 200));
      Iterables.addAll(reviews, Iterables.filter(page.items(), IncompleteScanReview.class));
      cursor = page.nextCursor();
    }
    return reviews;
  }

  private void syncSmallActions(long afterSequence, long lastSequence) {
    for (long first = afterSequence + 1; first <= lastSequence; first += 1000) {
      syncDevice(
          LongStream.range(first, first + 1000)
              .mapToObj(sequence -> createAction(sequence, packages.getFirst()).build())
              .toList(),
          List.of());
    }
  }

  private long countBytesScannedByAMerge() {
    var source =
        MemberUpdate.Import.newBuilder()
            .setHolder("m0")
            .setMerge(true)
            .addIdentifiers(Identifier.newBuilder().setSourceId("clinic").setPatientId("m0"));
    var read =
        new InheritanceRead(
            gateway.getCatalog().getPartition("m0"),
            source.build(),
            "m1",
            Long.MAX_VALUE,
            EngineFeature.LATEST_VERSION);
    long maxScannedBytes = 0;
    for (SimulatedNode node : cluster.getNodes()) {
      node.getReplica(read.partition()).advanceTo(cluster.getLastPosition().index());
      var scannedBytes = new AtomicLong();
      read.execute(
          Reflection.newProxy(
              KeyValueReader.class,
              (_, method, arguments) -> {
                Object result =
                    method.invoke(node.getReplica(read.partition()).getStore(), arguments);
                scannedBytes.addAndGet(
                    result instanceof List<?> rows
                        ? countBytes(rows)
                        : result instanceof byte[] value ? value.length : 0);
                return result;
              }));
      maxScannedBytes = Math.max(maxScannedBytes, scannedBytes.get());
    }
    return maxScannedBytes;
  }

  @Test
  void retractionRaisesEveryAppliedActionAmongLargeAndSmallEvents() {
    var appliedSequences = new ArrayList<Long>();
    for (long sequence = 1; sequence <= 64; sequence++) {
      Action.Builder action =
          random.nextBoolean()
              ? createLargeAction(sequence, packages.getFirst()).toBuilder()
              : createAction(sequence, packages.getFirst());
      if (random.nextInt(3) == 0) {
        action.setInvalidCause("invalid");
      } else {
        appliedSequences.add(sequence);
      }
      syncDevice(List.of(action.build()), List.of());
    }
    ingestFact(createFact("m0", Fact.Type.ALLERGY, 2).setStatus(Fact.Status.RETRACTED));
    syncDevice(List.of(), List.of());

    assertThat(
            ledger
                .getReviews()
                .listReviews(ROOT, "m0", true, new PageRequest(OptionalLong.empty(), "", 200))
                .items())
        .map(item -> ((ExplainedReview) item).review().action().action().getSequence())
        .isEqualTo(appliedSequences);
  }

  @Test
  void retractionCountsTheActionsPastTheLimitUnderTheirOwnVersions() {
    long sequence = 0;
    for (int version = 1; version <= 2; version++) {
      PackageView view = syncDevice(List.of(), List.of()).packages().getFirst();
      for (int sync = 0; sync < (version == 1 ? 2 : 50); sync++) {
        var actions = new ArrayList<Action>();
        for (int index = 0; index < 1000; index++) {
          actions.add(
              createAction(++sequence, view)
                  .setRecommendationVersion(version)
                  .setInvalidCause(index % 100 == 0 ? "invalid" : "")
                  .build());
        }
        syncDevice(actions, List.of());
      }
      ingestFact(createFact("m0", Fact.Type.MEDICATION_ORDER, 1).setRecordId("order" + version));
    }
    ingestFact(createFact("m0", Fact.Type.ALLERGY, 2).setStatus(Fact.Status.RETRACTED));
    syncDevice(List.of(), List.of());

    List<ReviewItem> items =
        Streams.stream(
                RowScanner.parseRows(
                    ReviewItems.parser(),
                    new Transactions(gateway, null)
                        .beginRead(ROOT, OptionalLong.empty())
                        .scanRows(Table.REVIEWS, "m0", Keys.FIRST, Keys.LAST)))
            .flatMap(row -> row.getItemsList().stream())
            .filter(ReviewItem::hasAction)
            .toList();
    assertThat(items).hasSizeLessThan(49_500);
    assertThat(
            items.stream()
                .collect(
                    Collectors.groupingBy(
                        item -> item.getAction().getAction().getRecommendationVersion(),
                        Collectors.summingLong(item -> 1 + item.getOmittedCount()))))
        .isEqualTo(Map.of(1, 1980L, 2, 49_500L));
  }

  private static long countBytes(List<?> rows) {
    return rows.stream().mapToLong(row -> ((Row) row).value().length).sum();
  }

  private void recordAnswers(List<?> answers) {
    long byteCount = answers.stream().mapToLong(rows -> countBytes((List<?>) rows)).sum();
    maxReadBytes = Math.max(maxReadBytes, byteCount);
  }

  private List<Action> saveLargeActions() {
    List<Action> actions =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(index -> createLargeAction(index + 1, packages.get(index)))
            .toList();
    actions.forEach(action ->
        ledger
            .getSync()
            .syncDevice(device, new SyncService.Request(List.of(action), List.of(), false)));
    return actions;
  }

  private void enlargeEvidence() {
    IntStream.range(0, MEMBER_COUNT)
        .forEach(index -> ingestFact("m" + index, Fact.Type.ALLERGY, 2, MEGABYTE));
  }

  private SyncReply syncDevice(List<Action> actions, List<HeldPackage> held) {
    return ledger.getSync().syncDevice(device, new SyncService.Request(actions, held, true));
  }

  private static Action createLargeAction(long sequence, PackageView view) {
    return createAction(sequence, view)
        .addExtraFields(ExtraField.newBuilder().setName("photo").setValue(MEGABYTE))
        .build();
  }

  private static Action.Builder createAction(long sequence, PackageView view) {
    String memberId = view.advice().member().getMemberId();
    return Action.newBuilder()
        .setSequence(sequence)
        .setKind(Action.Kind.ACCEPT)
        .setMemberId(memberId)
        .setPackageId(view.issued().getPackageId())
        .setRecommendationId(memberId + ":drug-allergy")
        .setRecommendationVersion(1);
  }

  private void ingestFact(String patientId, Fact.Type type, int revision, String display) {
    ingestFact(createFact(patientId, type, revision).setDisplay(display));
  }

  private static Fact.Builder createFact(String patientId, Fact.Type type, int revision) {
    return Fact.newBuilder()
        .setSourceId("clinic")
        .setPatientId(patientId)
        .setRecordId(patientId + type)
        .setRevision(revision)
        .setType(type)
        .setSystem("urn:drugs")
        .setCode("1")
        .setValidFrom(START_TIME);
  }

  private void ingestFact(Fact.Builder fact) {
    var batch =
        new IngestionService.Batch(
            "clinic", List.of(fact.build()), OptionalLong.empty(), List.of(), List.of());
    ledger.getIngestion().ingestBatch(clinic, "clinic", _ -> batch);
  }
}
