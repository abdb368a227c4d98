package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.partition.ChartRows;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.advice.AdviceAssembler;
import com.cireda.ledger.service.advice.Explainer;
import com.cireda.ledger.service.advice.PackageCharts;
import com.cireda.ledger.service.advice.RenderedVersions;
import com.cireda.ledger.service.advice.VersionReader;
import com.cireda.ledger.service.devices.Recalls;
import com.cireda.ledger.service.devices.SavedActions;
import com.cireda.ledger.service.transaction.ActionAuthors;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SyncCommit;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.ReviewView;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the reply to a committed sync from its events. For one thread at a time. */
final class SyncAssembly {
  private final Snapshot snapshot;
  private final String deviceId;
  private final Assignments assignments;
  private final String clinicianId;
  private final boolean isUploadOnly;
  private final boolean followsClinician;
  private final List<Action> actions;

  /** Null for an action that is not notable. Most are not, and a compact reply omits them. */
  private final @Nullable ActionView[] results;

  private final List<ActionView> notableResults = new ArrayList<>();
  private final List<ActionView> outdatedResults = new ArrayList<>();
  private final Map<String, FlatEvent> events;
  private final Set<VersionId> replacementIds = new LinkedHashSet<>();

  /** In the order of the packages. */
  private final List<VersionId> unreadVersionIds = new ArrayList<>();

  private final NoticeReader noticeReader;
  private final Recalls recalls;
  private final VersionReader versionReader;
  private final Explainer explainer;
  private final RenderedVersions rendered;
  private final @Nullable PackageCharts charts;
  private final @Nullable PackageInputs inputs;
  private final List<SyncPlan.PlannedMember> members;
  private final OptionalInt unavailableCount;
  private final long acknowledgedThrough;
  private OptionalLong visitsOmittedFrom;

  /**
   * Reads only if {@code commit} lacks the rows of a partition of {@code plan}. If {@code
   * isPartial}, it omits the packages of halted partitions, and all verdicts and notices.
   */
  SyncAssembly(
      SyncPlan plan,
      Snapshot snapshot,
      SyncCommit commit,
      RenderedVersions rendered,
      boolean isPartial) {
    Map<Integer, List<byte[]>> pushedRows = commit.rowsByPartition();
    versionReader = new VersionReader(snapshot, commit.recentRows());
    explainer = new Explainer(snapshot, versionReader);
    this.snapshot = snapshot;
    this.rendered = rendered;
    SyncService.Request request = plan.getRequest();
    deviceId = plan.getDeviceId();
    isUploadOnly = plan.isUploadOnly();
    visitsOmittedFrom = plan.getVisitsOmittedFrom();
    assignments = snapshot.getAssignments(deviceId);
    clinicianId = assignments.getClinicianId(snapshot.asOf());
    inputs =
        plan.getOffer().isIncremental()
            ? new PackageInputs(snapshot, clinicianId, request.includeCharts())
            : null;
    noticeReader = new NoticeReader(snapshot, deviceId, clinicianId, request);
    followsClinician = request.inbox().followsClinician();
    actions = isPartial ? List.of() : request.actions();
    results =
        isPartial
            ? new ActionView[0]
            : plan.getSavedResults().toArray(new ActionView[actions.size()]);
    members =
        isPartial
            ? plan.getMembers().stream()
                .filter(member -> !snapshot.isHalted(member.memberId()))
                .toList()
            : plan.getMembers();
    unavailableCount =
        isPartial
            ? OptionalInt.of(countPackages(plan.getMembers()) - countPackages(members))
            : OptionalInt.empty();
    events = collectEvents(plan, pushedRows);
    for (SyncPlan.PlannedMember member : members) {
      FlatEvent event = Objects.requireNonNull(events.get(member.memberId()));
      if (!isPartial) {
        addResults(member, event.listVerdicts());
      }
      FlatState state = event.state();
      if (state != null) {
        noticeReader.addMember(member.memberId(), state);
        for (FlatRecommendation item : state.recommendations()) {
          if (event.hasPackage()
              && event.systemTime() == snapshot.asOf()
              && item.withdrawal() == null) {
            unreadVersionIds.add(new VersionId(member.memberId(), item.ruleId(), item.version()));
          }
        }
      }
    }
    rendered.removeRendered(unreadVersionIds);
    charts = request.includeCharts() ? planCharts(plan, pushedRows) : null;
    for (ActionView result : results) {
      if (result == null) {
        continue;
      }
      notableResults.add(result);
      if (Explainer.isOutdated(result) && isOwn(result)) {
        outdatedResults.add(result);
        if (result.verdict().getReason() == Verdict.Reason.SUPERSEDED) {
          replacementIds.add(SyncReply.getReplacementId(result));
        }
      }
    }
    recalls =
        new Recalls(
            snapshot, deviceId, assignments, isUploadOnly, isPartial, request.held(), events);
    if (!isUploadOnly) {
      request.inbox().cited().forEach(recalls::addCited);
    }
    if (!request.includePackages() && !isUploadOnly) {
      request.held().forEach(recalls::addUnreplaced);
    }
    acknowledgedThrough = findAcknowledgedThrough(plan, pushedRows);
  }

  /** A blocked request acknowledges only the actions that were compared with the saved ones. */
  private long findAcknowledgedThrough(SyncPlan plan, Map<Integer, List<byte[]>> pushedRows) {
    List<Action> sent = plan.getRequest().actions();
    if (plan.hasNewActions()) {
      return sent.getLast().getSequence();
    }
    long cursor = findCursor(plan, pushedRows);
    return plan.isBlocked()
        ? Math.min(cursor, sent.getFirst().getSequence() - 1 + plan.getSavedCount())
        : cursor;
  }

  private static int countPackages(List<SyncPlan.PlannedMember> planned) {
    return (int) planned.stream().filter(SyncPlan.PlannedMember::isVisited).count();
  }

  private PackageCharts planCharts(SyncPlan plan, Map<Integer, List<byte[]>> pushedRows) {
    int[] rowCounts = countRows(plan);
    var planned = new PackageCharts(snapshot);
    for (SyncPlan.PlannedMember member : members) {
      List<byte[]> rows = pushedRows.getOrDefault(member.partition(), List.of());
      if (ChartRows.needsChart(
          Objects.requireNonNull(events.get(member.memberId())), snapshot.asOf())) {
        planned.planChart(
            member.memberId(),
            ChartRows.findChart(rows, rowCounts[member.partition()], member.rowIndex()));
      }
    }
    return planned;
  }

  /** Counts the rows that applying each partition's slice returns. The device's is the last. */
  private int[] countRows(SyncPlan plan) {
    int[] rowCounts = new int[snapshot.catalog().getPartitionCount()];
    plan.getMembers().forEach(member -> rowCounts[member.partition()]++);
    rowCounts[snapshot.catalog().getPartition(deviceId)]++;
    return rowCounts;
  }

  /** Whether {@link #buildReply} reads a partition, or searches for probable matches. */
  boolean needsReads() {
    return Iterables.any(unreadVersionIds, versionReader::needsRead)
        || (!unreadVersionIds.isEmpty() && PackageBudget.mayUseReserve(events.values()))
        || Iterables.any(outdatedResults, explainer::needsReads)
        || noticeReader.needsReads()
        || recalls.needsReads()
        || (charts != null && charts.needsReads())
        || needsMatchSearch();
  }

  private boolean needsMatchSearch() {
    for (String memberId : events.keySet()) {
      if (snapshot.catalog().getProbableMatches().needsReads(memberId, snapshot.asOf())) {
        return true;
      }
    }
    return false;
  }

  SyncReply buildReply() {
    Iterator<RecommendationVersion> successors =
        versionReader.streamComparedVersions(List.copyOf(replacementIds));
    var replacements = new HashMap<VersionId, RecommendationVersion>();
    replacementIds.forEach(
        id -> replacements.put(id, Recommendations.removeEvidence(successors.next())));
    List<PackageView> packages = assemblePackages(versionReader.streamVersions(unreadVersionIds));
    List<ReviewView> notices =
        noticeReader.needsReads() && !isUploadOnly && unavailableCount.isEmpty()
            ? noticeReader.readNotices()
            : List.of();
    if (followsClinician) {
      // The explanations in this reply may already predate a change of identity.
      Stream.concat(outdatedResults.stream(), notices.stream().map(ReviewView::action))
          .forEach(view ->
              recalls.addCited(new HeldPackage(view.getMemberId(), view.action().getPackageId())));
    }
    return new SyncReply(
        snapshot.asOf(),
        clinicianId,
        acknowledgedThrough,
        unavailableCount.isEmpty(),
        Lists.transform(actions, this::getResult),
        notableResults,
        replacements,
        outdatedResults.isEmpty() ? Map.of() : explainer.explainConflicts(outdatedResults),
        packages,
        recalls.readRecalls(),
        notices.isEmpty()
            ? List.of()
            : Lists.transform(explainer.explainReviews(notices), this::toNotice),
        snapshot.catalog().getCredentials().getSigningKeys(snapshot.asOf()).getGeneration(),
        visitsOmittedFrom,
        isUploadOnly,
        unavailableCount,
        isUploadOnly ? 0 : assignments.getCurrent().getExpiresAt());
  }

  /**
   * Presents an action on a lost package as a conflict. Nothing proves that the package was issued,
   * so only a member of this sync's caseload is named.
   */
  private ExplainedReview toNotice(ExplainedReview explained) {
    ReviewView review = explained.review();
    if (review.cause() != ReviewItem.Cause.RESTORE) {
      return explained;
    }
    FlatEvent event = events.get(review.action().eventMemberId());
    return new ExplainedReview(
        review.withUpdate(ReviewItem.Cause.CONFLICT, review.systemTime()),
        new Explanation(
            event != null && event.hasPackage()
                ? explained.explanation().member()
                : Demographics.getDefaultInstance(),
            explained.explanation().cited().toBuilder()
                .setSeverity(Severity.WARNING)
                .setSummary(describeLostSubject(review.action()))
                .build(),
            List.of(),
            0,
            /* areChangesUnknown= */ false));
  }

  /** The summary that the clinician saw was lost with its package. */
  private static String describeLostSubject(ActionView action) {
    return action.action().hasObservation()
        ? "A finding"
        : "Advice of the rule " + action.getCitedVersionId().ruleId();
  }

  /** Assembles the packages that fit the reply. {@code versions} has the unread versions. */
  private List<PackageView> assemblePackages(Iterator<RecommendationVersion> versions) {
    snapshot.catalog().getDirectory().prefetchMembers(events.keySet());
    var assembler = new AdviceAssembler(snapshot);
    var packages = new ArrayList<PackageView>(events.size());
    var budget = new PackageBudget(snapshot, unreadVersionIds, versions);
    events.forEach((memberId, event) -> {
      if (!event.hasPackage()) {
        return;
      }
      EncodedChart chart = charts == null ? null : charts.readChart(memberId);
      if (chart != null && rendered.isChartHeld(chart.digest())) {
        chart = chart.removeContent();
      }
      if (budget.tryAddPackage(
          memberId, event.countHeadBytes() + (chart == null ? 0 : chart.itemBytes()))) {
        PackageView view =
            assembler.assemblePackage(memberId, event, clinicianId, budget.getVersions());
        if (inputs != null) {
          view = view.withInputsDigest(inputs.computeDigest(view.advice().member()));
        }
        packages.add(charts == null ? view : charts.addChart(view, chart));
      } else {
        long start = event.parsePackage().getVisits(0).getStart();
        visitsOmittedFrom = OptionalLong.of(Math.min(start, visitsOmittedFrom.orElse(start)));
      }
    });
    return packages;
  }

  private Map<String, FlatEvent> collectEvents(
      SyncPlan plan, Map<Integer, List<byte[]>> pushedRows) {
    var reads = new ArrayList<Read>();
    for (SyncPlan.PlannedMember member : members) {
      if (!pushedRows.containsKey(member.partition())) {
        reads.add(
            member.offeredPackageId().isEmpty()
                ? snapshot.planEventRead(member.memberId(), snapshot.asOf())
                : snapshot.planStateRead(member.memberId()));
      }
    }
    Iterator<List<Row>> answers = snapshot.streamRows(reads);
    Map<String, FlatEvent> events = LinkedHashMap.newLinkedHashMap(members.size());
    for (SyncPlan.PlannedMember member : members) {
      List<byte[]> rows = pushedRows.get(member.partition());
      byte[] event = rows == null ? answers.next().getFirst().value() : rows.get(member.rowIndex());
      FlatEvent latest = FlatEvent.of(event);
      events.put(
          member.memberId(),
          latest.systemTime() == snapshot.asOf()
              ? latest
              : latest.withPackage(member.offeredPackageId(), plan.getDeviceId(), member.visits()));
    }
    return events;
  }

  private void addResults(SyncPlan.PlannedMember member, List<Verdict> verdicts) {
    for (int index = 0; index < member.citationIndexes().length; index++) {
      Verdict verdict = verdicts.get(member.citationIndexes()[index]);
      if (verdict.getReasonValue() != Verdict.Reason.APPLIED_VALUE || member.hasExtraFields()) {
        Action action = member.actions().get(index).toMessage();
        results[findIndex(action)] = createResult(action, verdict);
      }
    }
  }

  private ActionView getResult(Action action) {
    ActionView notable = results[findIndex(action)];
    return notable != null ? notable : createResult(action, Verdict.getDefaultInstance());
  }

  private ActionView createResult(Action action, Verdict verdict) {
    return new ActionView(
        SyncPlan.getEventMemberId(action), deviceId, "", snapshot.asOf(), action, verdict);
  }

  private int findIndex(Action action) {
    return (int) (action.getSequence() - actions.getFirst().getSequence());
  }

  private long findCursor(SyncPlan plan, Map<Integer, List<byte[]>> pushedRows) {
    int partition = snapshot.catalog().getPartition(deviceId);
    List<byte[]> rows = pushedRows.get(partition);
    return rows == null
        ? new SavedActions(snapshot, deviceId).readCursor()
        : Messages.parse(DeviceSync.parser(), rows.get(countRows(plan)[partition] - 1))
            .getAcknowledgedThrough();
  }

  /** A clinician learns nothing about the patients of the device's earlier clinicians. */
  private boolean isOwn(ActionView action) {
    return !isUploadOnly
        && new ActionAuthors(snapshot, assignments).findClinicianId(action).equals(clinicianId);
  }
}
