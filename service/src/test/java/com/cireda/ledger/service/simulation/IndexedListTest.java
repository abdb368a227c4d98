package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.ScenarioLedger.FIRST_PAGE;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.migration.IndexBuilder;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.query.AuditTrail;
import com.cireda.ledger.service.reviews.ReviewIndexer;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.view.AccessReview;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.IssuedPackage;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.QueueItem;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each history is stored by an earlier engine version, and by the current one. */
class IndexedListTest {
  /** More than a page of at most 16 items scanned before engine version 4. */
  private static final int SKIPPED_ROW_COUNT = 1100;

  private static final PageRequest SMALL_PAGE = new PageRequest(OptionalLong.empty(), "", 10);

  private ScenarioLedger scenario;
  private Cluster gateway;
  private Ledger ledger;
  private int readRowCount;

  @ParameterizedTest
  @ValueSource(ints = {3, EngineFeature.LATEST_VERSION})
  void theFirstPageHasTheOpenReviewAfterManyResolvedOnes(int engineVersion) {
    startCluster(engineVersion);
    for (int index = 0; index < SKIPPED_ROW_COUNT; index++) {
      var proposal = new Proposal();
      proposal
          .editSlice(gateway.getCatalog().getPartition("a"))
          .getAccessReviewBuilder()
          .setMemberId("a")
          .addItemsBuilder()
          .setCause(ReviewItem.Cause.UNUSUAL_ACCESS)
          .setDeviceId("first");
      scenario.cluster.getLog().appendProposal(proposal, 1);
    }
    List<QueueItem> reviews =
        readAllPages(200, page -> ledger.getReviews().listReviews(ROOT, "", false, page));
    new ReviewIndexer(gateway).indexNewItems();
    assertThat(readAllPages(200, this::listOpenReviews)).isEqualTo(reviews);
    assertThat(readIndexedPage(() -> listOpenReviews(SMALL_PAGE)).items())
        .isEqualTo(reviews.subList(0, SMALL_PAGE.limit()));
    reviews.subList(0, SKIPPED_ROW_COUNT - 1).forEach(this::resolveReview);

    Page<QueueItem> page = readIndexedPage(() -> listOpenReviews(SMALL_PAGE));
    resolveReview(reviews.getLast());

    assertThat(page.items()).containsExactly(reviews.getLast());
    assertThat(listOpenReviews(SMALL_PAGE).items()).isEmpty();
    assertThat(listOpenReviews(new PageRequest(OptionalLong.of(page.asOf()), "", 10)))
        .isEqualTo(page);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, EngineFeature.LATEST_VERSION})
  void theFirstPageHasTheActionAfterManySyncs(int engineVersion) {
    startCluster(engineVersion);
    for (int index = 0; index < SKIPPED_ROW_COUNT; index++) {
      scenario.syncDevice("first", List.of(), 0);
    }
    scenario.syncDevice("first", scenario.createAcceptances("first"), 0);

    assertThat(readIndexedPage(() -> ledger.getReads().listActions(ROOT, "a", SMALL_PAGE)).items())
        .map(view -> view.action().getRecommendationId())
        .contains("a:metformin-renal");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, EngineFeature.LATEST_VERSION})
  void pagesListEveryActionOfConsecutiveAndSeparateUploads(int engineVersion) {
    startCluster(engineVersion);
    var random = new Random(engineVersion);
    List<Action> conflicting = scenario.createAcceptances("second");
    int actionCount = 0;
    for (int runIndex = 0; runIndex < 80; runIndex++) {
      if (runIndex == 40) {
        BundleUpgradeTest.upgradeCluster(scenario);
        buildIndexes();
      }
      List<Action> acceptances = scenario.createAcceptances("first");
      for (int count = runIndex % 20 == 0 ? 40 : random.nextInt(4); count > 0; count--) {
        boolean isConflict = random.nextInt(6) == 0;
        String note = "n".repeat(random.nextInt(10) == 0 ? 40_000 : 0);
        List<Action> actions =
            (isConflict ? conflicting : acceptances)
                .stream().map(action -> action.toBuilder().setNote(note).build()).toList();
        scenario.syncDevice(isConflict ? "second" : "first", actions, scenario.getTime());
        actionCount += actions.size();
      }
    }

    for (int limit : List.of(1, 7, 1000)) {
      assertThat(readAllPages(limit, page -> ledger.getReads().listActions(ROOT, "a", page)))
          .hasSize(actionCount)
          .doesNotHaveDuplicates()
          .map(ActionView::systemTime)
          .isSorted();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, EngineFeature.LATEST_VERSION})
  void theFirstPageHasTheAuditRecordAfterManyOthers(int engineVersion) {
    startCluster(engineVersion);
    for (int index = 0; index <= SKIPPED_ROW_COUNT; index++) {
      String id = index < SKIPPED_ROW_COUNT ? "frequent" : "rare";
      var proposal = new Proposal();
      proposal
          .editSlice(gateway.getCatalog().getPartition(""))
          .getAuditBuilder()
          .setActor(id)
          .addMemberIds(id);
      scenario.cluster.getLog().appendProposal(proposal, 1);
    }
    var range = new TimeRange(0, scenario.getTime(), false);

    for (var filter :
        List.of(
            new AuditTrail.Filter("rare", "", range), new AuditTrail.Filter("", "rare", range))) {
      assertThat(
              readIndexedPage(() -> ledger.getAuditTrail().listRecords(ROOT, filter, SMALL_PAGE))
                  .items())
          .map(AuditRecord::getActor)
          .containsExactly("rare");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, EngineFeature.LATEST_VERSION})
  void aSurvivorListsTheHistoryOfItsMergedMembers(int engineVersion) {
    startCluster(engineVersion);
    scenario.enrollMember("b");
    scenario.enrollMember("c");
    List<Action> conflicting = scenario.createAcceptances("second");
    scenario.syncDevice("first", scenario.createAcceptances("first"), 0);
    scenario.syncDevice("second", conflicting, 0);
    List<ActionView> actions = ledger.getReads().listActions(ROOT, "a", FIRST_PAGE).items();
    mergeMember("a", "b");
    mergeMember("b", "c");
    var earlierPage = new PageRequest(OptionalLong.of(scenario.getTime()), "", 1000);
    Page<ActionView> earlierAnswer = ledger.getReads().listActions(ROOT, "c", earlierPage);

    assertThat(
            readIndexedPage(() -> ledger.getReviews().listReviews(ROOT, "c", true, FIRST_PAGE))
                .items())
        .hasSameSizeAs(conflicting);
    assertThat(readAllPages(1, page -> ledger.getReads().listActions(ROOT, "c", page)))
        .isNotEmpty()
        .isEqualTo(actions);
    assertThat(ledger.getReads().listActions(ROOT, "c", earlierPage)).isEqualTo(earlierAnswer);
    List<IssuedPackage> packages = listPackages(TimeRange.ALL);
    assertThat(packages).map(IssuedPackage::mergedMemberId).containsOnly("a", "b", "");
    assertThat(packages).doesNotHaveDuplicates().map(IssuedPackage::systemTime).isSorted();
    assertThat(listPackages(new TimeRange(0, Long.MAX_VALUE, true))).isEqualTo(packages.reversed());
    var stored =
        ledger
            .getExplanations()
            .getPackage(ROOT, "c", packages.getFirst().packageId(), OptionalLong.empty());
    assertThat(stored.value().view().advice().member().getMemberId()).isEqualTo("a");
  }

  private void startCluster(int engineVersion) {
    scenario = new ScenarioLedger(engineVersion, RuleBundles.readBundledSource());
    gateway = scenario.cluster.connectGateway(_ -> {});
    ledger =
        new Ledger(
            Reflection.newProxy(
                Cluster.class,
                (_, method, arguments) -> {
                  Object result = method.invoke(gateway, arguments);
                  if (method.getName().equals("readRows")) {
                    ((List<?>) result).forEach(rows -> readRowCount += ((List<?>) rows).size());
                  }
                  return result;
                }));
    if (engineVersion == EngineFeature.LATEST_VERSION) {
      buildIndexes();
    }
    scenario.enrollMember("a");
    scenario.ingestFacts("a", "d order rx:860975 9; e lab loinc:33914-3 1 value=24");
    scenario.syncDevice("first", List.of(), 0);
  }

  private void buildIndexes() {
    gateway.awaitCatalog(gateway.commitBarrier().index());
    new IndexBuilder(gateway).advanceListIndexes();
  }

  /** Upgrades, and checks that the page is the same with the indexes, which bound its cost. */
  private <T> Page<T> readIndexedPage(Supplier<Page<T>> reader) {
    BundleUpgradeTest.upgradeCluster(scenario);
    Page<T> beforeBuild = reader.get();
    buildIndexes();
    readRowCount = 0;
    Page<T> page = reader.get();
    assertThat(readRowCount).isBetween(1, 50);
    assertThat(page.items()).isEqualTo(beforeBuild.items());
    return page;
  }

  private Page<QueueItem> listOpenReviews(PageRequest page) {
    return ledger.getReviews().listReviews(ROOT, "", true, page);
  }

  private List<IssuedPackage> listPackages(TimeRange range) {
    return readAllPages(
        2, page -> ledger.getExplanations().listPackages(ROOT, "c", "", range, page));
  }

  private void resolveReview(QueueItem item) {
    ledger
        .getReviews()
        .resolveReview(ROOT, ((AccessReview) item).reviewId(), "Reviewed", OptionalLong.empty());
  }

  private void mergeMember(String fromId, String intoId) {
    var change =
        IdentityChange.newBuilder()
            .setChangeId(fromId)
            .setFromMemberId(fromId)
            .setIntoMemberId(intoId);
    ledger.getIdentity().commitChange(ROOT, change.build());
  }

  private static <T> List<T> readAllPages(int limit, Function<PageRequest, Page<T>> reader) {
    var items = new ArrayList<T>();
    for (String cursor = ""; cursor != null; ) {
      Page<T> page = reader.apply(new PageRequest(OptionalLong.empty(), cursor, limit));
      items.addAll(page.items());
      cursor = page.nextCursor();
    }
    return items;
  }
}
