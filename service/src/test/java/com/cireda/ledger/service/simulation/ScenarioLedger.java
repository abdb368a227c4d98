package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.outbound.EventFeed;
import com.cireda.ledger.service.outbound.FeedCursor;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.FeedEvent;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.SyncReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated cluster with a source of each kind, named after it. Facts are written in {@link
 * FactNotation}, and come from the source {@code clinic} unless they name another.
 */
final class ScenarioLedger {
  static final PageRequest FIRST_PAGE = new PageRequest(OptionalLong.empty(), "", 1000);
  private static final List<String> SOURCE_IDS =
      List.of("lab", "pharmacy", "clinic", "claims", "adt", "home");

  final SimulatedCluster cluster;
  final Ledger ledger;
  private final Map<String, Principal> sources = new HashMap<>();
  private final Map<String, Principal> devices = new HashMap<>();
  private final Map<String, Long> lastSequences = new HashMap<>();

  ScenarioLedger() {
    this(EngineFeature.LATEST_VERSION, RuleBundles.readBundledSource());
  }

  ScenarioLedger(int engineVersion, String rules) {
    var random = new Random(0);
    cluster =
        new SimulatedCluster(
            random, new Scheduler(random), new Coverage(), FactNotation.NOW, engineVersion);
    ledger = new Ledger(cluster.connectGateway(_ -> {}));
    ledger.getRules().bootstrapRules(rules);
    for (String id : SOURCE_IDS) {
      var source =
          Source.newBuilder()
              .setSourceId(id)
              .setKind(Source.Kind.valueOf(id.toUpperCase(Locale.ROOT)))
              .setMaxLagMicros(FactNotation.DAY);
      sources.put(id, ledger.getAccess().putSource(Principal.ROOT, source.build()).principal());
    }
    advanceClock(0);
  }

  /** Restores {@code backup} of {@code lost}, and keeps the sources' tokens. */
  ScenarioLedger(ScenarioLedger lost, SimulatedLog.Backup backup) {
    var random = new Random(0);
    cluster = new SimulatedCluster(random, new Scheduler(random), new Coverage(), FactNotation.NOW);
    cluster.getLog().restoreBackup(backup, lost.getTime() + 1);
    Cluster gateway = cluster.connectGateway(_ -> {});
    gateway.awaitCatalog(cluster.getLastPosition().index());
    ledger = new Ledger(gateway);
    sources.putAll(lost.sources);
  }

  long getTime() {
    return cluster.getLastPosition().systemTime();
  }

  /** Afterwards, every source but {@code silentSourceIds} is current. */
  void advanceClock(int days, String... silentSourceIds) {
    cluster.getLog().appendProposal(new Proposal(), 1 + days * FactNotation.DAY);
    for (String id : SOURCE_IDS) {
      if (!List.of(silentSourceIds).contains(id)) {
        ingestBatch(id, List.of(), OptionalLong.of(getTime()));
      }
    }
  }

  /** The member has a visit every other day, with the clinician of all devices. */
  void enrollMember(String memberId) {
    var member =
        Member.newBuilder()
            .setMemberId(memberId)
            .setDemographics(Demographics.newBuilder().setBirthDate("1966-06-15"));
    SOURCE_IDS.forEach(id -> member.addIdentifiersBuilder().setSourceId(id).setPatientId(memberId));
    ledger.getSetup().enrollMembers(Principal.ROOT, List.of(member.build()));
    scheduleVisits(memberId);
  }

  /** Moves the member's four visits to the next week. */
  void scheduleVisits(String memberId) {
    ledger
        .getSetup()
        .putVisits(
            Principal.ROOT,
            IntStream.range(0, 4)
                .mapToObj(index ->
                    Visit.newBuilder()
                        .setVisitId(memberId + "-" + index)
                        .setMemberId(memberId)
                        .setClinicianId("nurse")
                        .setStart(getTime() + 2 * FactNotation.DAY * index)
                        .build())
                .toList());
  }

  void ingestFacts(String patientId, String facts) {
    Stream.of(facts.split("; ", -1))
        .map(text ->
            FactNotation.parseFact(
                text.replaceFirst("(\\S+ +){3}\\S+", "$0 source=clinic revision=1")))
        .map(fact -> fact.toBuilder().setPatientId(patientId).clearSystemTime().build())
        .collect(Collectors.groupingBy(Fact::getSourceId))
        .forEach((sourceId, batch) -> ingestBatch(sourceId, batch, OptionalLong.empty()));
  }

  void ingestBatch(String sourceId, List<Fact> facts, OptionalLong watermark) {
    ledger
        .getIngestion()
        .ingestBatch(
            sources.get(sourceId),
            sourceId,
            _ -> new IngestionService.Batch(sourceId, facts, watermark, List.of(), List.of()));
  }

  SyncReply syncDevice(String deviceId, List<Action> actions, long noticesAfter) {
    Principal device =
        devices.computeIfAbsent(
            deviceId, id -> ledger.getAccess().putDevice(Principal.ROOT, id, "nurse").principal());
    List<Action> numbered =
        actions.stream()
            .map(action ->
                action.toBuilder()
                    .setSequence(lastSequences.merge(deviceId, 1L, Long::sum))
                    .build())
            .toList();
    return ledger
        .getSync()
        .syncDevice(device, new SyncService.Request(numbered, List.of(), true, noticesAfter));
  }

  /** Syncs, and returns an acceptance of each recommendation in the new packages. */
  List<Action> createAcceptances(String deviceId) {
    var actions = new ArrayList<Action>();
    for (PackageView view : syncDevice(deviceId, List.of(), getTime()).packages()) {
      for (RecommendationView item : view.advice().recommendations()) {
        actions.add(
            Action.newBuilder()
                .setMemberId(item.id().memberId())
                .setPackageId(view.issued().getPackageId())
                .setRecommendationId(item.id().memberId() + ":" + item.id().ruleId())
                .setRecommendationVersion(item.id().version())
                .setKind(Action.Kind.ACCEPT)
                .build());
      }
    }
    return actions;
  }

  /** Syncs, and returns the standing version's number and finding, or "none". */
  String formatStanding(String memberId, String ruleId) {
    var _ = createAcceptances("tablet");
    return readAdvice(memberId).recommendations().stream()
        .map(RecommendationView::version)
        .filter(version -> version.getRuleId().equals(ruleId))
        .map(version ->
            version.getVersion()
                + " "
                + FactNotation.formatOutcome(
                    new RuleOutcome.Fires(
                        version.getSeverity(),
                        "",
                        version.getSupportingList(),
                        version.getContradictingList(),
                        List.of())))
        .findAny()
        .orElse("none");
  }

  Advice readAdvice(String memberId) {
    return ledger.getReads().getAdvice(Principal.ROOT, memberId, OptionalLong.empty()).value();
  }

  List<ExplainedReview> listOpenReviews() {
    return ledger.getReviews().listReviews(Principal.ROOT, "", true, FIRST_PAGE).items().stream()
        .map(ExplainedReview.class::cast)
        .toList();
  }

  /** Reads the feed to its end, in pages of {@code pageLimit} events. */
  List<FeedEvent> listUnderminedEvents(FeedCursor after, int pageLimit) {
    var feed = new EventFeed(cluster.connectGateway(_ -> {}));
    var events = new ArrayList<FeedEvent>();
    FeedCursor cursor = after;
    EventFeed.EventPage page;
    do {
      var query =
          new EventFeed.Query(cursor, Set.of(FeedEvent.Type.ACTION_UNDERMINED), "", pageLimit);
      page = feed.listEvents(Principal.ROOT, OptionalLong.empty(), query);
      page.items().forEach(item -> events.add(item.event()));
      cursor = page.cursor();
    } while (page.hasMore());
    return events;
  }
}
