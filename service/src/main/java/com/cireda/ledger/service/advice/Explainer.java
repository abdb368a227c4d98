package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.chart.ComparedFacts;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.partition.RecentRows;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.FactChange;
import com.cireda.ledger.service.view.ReviewView;
import com.cireda.ledger.service.view.SyncReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives from history which facts changed under a decision, so nothing is stored for it. */
public final class Explainer {
  private static final int MAX_CHANGE_COUNT = 20;

  /**
   * Bounds the facts of one reply, counting repeats. Later explanations only count their changes.
   */
  private static final int MAX_LISTED_FACT_BYTES = 2 << 20;

  /** Bounds one sync. Past it, the changes of an explanation that needs a chart are unknown. */
  private static final int MAX_READ_CHART_BYTES = 128 << 20;

  /** What a cited version is compared with. */
  private sealed interface Baseline {
    /** The version that superseded it. */
    record Successor(VersionId id) implements Baseline {}

    /** The chart at its withdrawal, with the facts that triggered that evaluation. */
    record WithdrawalChart(long systemTime) implements Baseline {}

    /** The cited records as the chart of {@code memberId} had them. */
    record CitedRecords(String memberId, long systemTime) implements Baseline {}

    record Unchanged() implements Baseline {}
  }

  /** Actions with the same subject share an explanation. */
  private record Subject(VersionId cited, long issuedAt, Baseline baseline) {}

  /** Subjects that differ only in their package share a comparison. */
  private record Comparison(VersionId cited, Baseline baseline) {}

  private record Difference(List<FactChange> changes, int omittedCount, boolean isUnknown) {}

  private final Snapshot snapshot;
  private final VersionReader versionReader;
  private final long maxReadChartBytes;
  private final Map<Comparison, Difference> differences = new HashMap<>();
  private long readChartBytes;
  private long listedFactBytes;
  private int abbreviatedCount;

  Explainer(Snapshot snapshot) {
    this(snapshot, MAX_READ_CHART_BYTES);
  }

  public Explainer(Snapshot snapshot, long maxReadChartBytes) {
    this(snapshot, new VersionReader(snapshot, RecentRows.Source.NONE), maxReadChartBytes);
  }

  public Explainer(Snapshot snapshot, VersionReader versionReader) {
    this(snapshot, versionReader, MAX_READ_CHART_BYTES);
  }

  private Explainer(Snapshot snapshot, VersionReader versionReader, long maxReadChartBytes) {
    this.versionReader = versionReader;
    this.maxReadChartBytes = maxReadChartBytes;
    this.snapshot = snapshot;
  }

  /** Returns whether the evidence or the identity had changed when {@code action} was decided. */
  public static boolean isOutdated(ActionView action) {
    Verdict.Reason reason = action.verdict().getReason();
    return reason == Verdict.Reason.SUPERSEDED
        || reason == Verdict.Reason.WITHDRAWN
        || (reason == Verdict.Reason.IDENTITY_CHANGED && !action.action().hasObservation());
  }

  /**
   * Counts the explanations, always the last ones, that list no change because of the reply's size.
   */
  public int getAbbreviatedCount() {
    return abbreviatedCount;
  }

  /** Whether explaining {@code conflict} reads a partition. */
  public boolean needsReads(ActionView conflict) {
    Subject subject = getSubject(conflict);
    return versionReader.needsRead(subject.cited())
        || switch (subject.baseline()) {
          case Baseline.Successor(VersionId id) -> versionReader.needsRead(id);
          case Baseline.WithdrawalChart(long time) ->
              !versionReader.hasComparedFacts(subject.cited(), time);
          case Baseline.CitedRecords _ -> true;
          case Baseline.Unchanged _ -> false;
        };
  }

  /** Returns by sequence the explanations of one device's {@code conflicts}. */
  public Map<Long, Explanation> explainConflicts(List<ActionView> conflicts) {
    List<Explanation> explanations =
        explainAll(conflicts.stream().map(Explainer::getSubject).toList());
    var bySequence = new HashMap<Long, Explanation>();
    for (int i = 0; i < conflicts.size(); i++) {
      bySequence.put(conflicts.get(i).action().getSequence(), explanations.get(i));
    }
    return bySequence;
  }

  public List<ExplainedReview> explainReviews(List<ReviewView> reviews) {
    Iterator<Explanation> explanations =
        explainAll(
                reviews.stream()
                    .filter(Explainer::citesVersion)
                    .map(Explainer::getSubject)
                    .toList())
            .iterator();
    var explained = new ArrayList<ExplainedReview>();
    for (ReviewView review : reviews) {
      explained.add(
          new ExplainedReview(
              review,
              citesVersion(review)
                  ? explanations.next()
                  : followsRestore(review)
                      ? explainRestore(review)
                      : explainFinding(review.action())));
    }
    return explained;
  }

  private static boolean citesVersion(ReviewView review) {
    return !followsRestore(review) && !review.action().action().hasObservation();
  }

  /** The summary has no value, because a device keeps notices that may be about another person. */
  private Explanation explainFinding(ActionView finding) {
    String subject =
        switch (finding.action().getObservation().getType()) {
          case VITAL -> "a vital sign";
          case ALLERGY -> "an allergy";
          default -> "the use of a drug";
        };
    String verb = finding.action().getKind() == Action.Kind.OBSERVE ? "recorded " : "retracted ";
    Fact stored = finding.action().getObservation();
    Member shown =
        stored.hasOrigin()
            ? snapshot.rewindTo(stored.getSystemTime()).getMember(stored.getPatientId())
            : snapshot
                .rewindTo(PackageIds.parseSystemTime(finding.action().getPackageId()))
                .getMember(finding.getMemberId());
    String task =
        finding.verdict().getReason() == Verdict.Reason.OBSERVATION_IN_DOUBT
            ? "finding"
            : "patient";
    String instruction =
        stored.getDisputedRecordIdsCount() == 0
            ? "A reviewer must confirm the " + task + "."
            : "An earlier release may have applied a retraction to the wrong finding: compare the actions "
                + String.join(", ", stored.getDisputedRecordIdsList())
                + ". Discard the finding that the clinician retracted, and file the other.";
    return new Explanation(
        shown.getDemographics(),
        RecommendationVersion.newBuilder()
            .setSeverity(Severity.WARNING)
            .setSummary("The clinician " + verb + subject + ". " + instruction)
            .build(),
        List.of(),
        0,
        /* areChangesUnknown= */ false);
  }

  private static boolean followsRestore(ReviewView review) {
    return review.cause() == ReviewItem.Cause.RESTORE
        || review.cause() == ReviewItem.Cause.SEQUENCE_REUSE
        || review.cause() == ReviewItem.Cause.UNDECRYPTABLE;
  }

  /** The cited version and the member may be lost too, and the version's number used again. */
  private Explanation explainRestore(ReviewView review) {
    Member member =
        snapshot.rewindTo(review.systemTime()).findMember(review.action().eventMemberId());
    var cited =
        RecommendationVersion.newBuilder()
            .setSeverity(
                snapshot.getEnvironment().isEnabled(EngineFeature.UNKNOWN_SEVERITY)
                    ? Severity.UNKNOWN
                    : Severity.WARNING)
            .setSummary(
                switch (review.cause()) {
                  case RESTORE ->
                      "The package that the clinician saw was lost in a restore from a backup.";
                  case UNDECRYPTABLE ->
                      "The tablet has decisions that this cluster cannot decrypt.";
                  default ->
                      "An installation of this device may hold decisions that a restore lost and that it has not resent.";
                });
    return new Explanation(
        member == null ? Demographics.getDefaultInstance() : member.getDemographics(),
        cited.build(),
        List.of(),
        0,
        /* areChangesUnknown= */ false);
  }

  private static Subject getSubject(ReviewView review) {
    ActionView action = review.action();
    return review.cause() == ReviewItem.Cause.CONFLICT
        ? getSubject(action)
        : getSubject(action, new Baseline.CitedRecords(action.eventMemberId(), review.updatedAt()));
  }

  private static Subject getSubject(ActionView conflict) {
    Verdict verdict = conflict.verdict();
    return getSubject(
        conflict,
        switch (verdict.getReason()) {
          case SUPERSEDED -> new Baseline.Successor(SyncReply.getReplacementId(conflict));
          case WITHDRAWN -> new Baseline.WithdrawalChart(verdict.getWithdrawal().getSystemTime());
          case IDENTITY_CHANGED ->
              new Baseline.CitedRecords(conflict.getMemberId(), conflict.systemTime());
          default -> new Baseline.Unchanged();
        });
  }

  private static Subject getSubject(ActionView action, Baseline baseline) {
    long issuedAt = PackageIds.parseSystemTime(action.action().getPackageId());
    return new Subject(action.getCitedVersionId(), issuedAt, baseline);
  }

  private List<Explanation> explainAll(List<Subject> subjects) {
    var versionIds = new ArrayList<VersionId>();
    for (Subject subject : new LinkedHashSet<>(subjects)) {
      versionIds.add(subject.cited());
      if (subject.baseline() instanceof Baseline.Successor(VersionId id)) {
        versionIds.add(id);
      }
    }
    Iterator<RecommendationVersion> versions = versionReader.streamComparedVersions(versionIds);
    var bySubject = new HashMap<Subject, Explanation>();
    var explanations = new ArrayList<Explanation>();
    for (Subject subject : subjects) {
      Explanation known = bySubject.get(subject);
      explanations.add(limitChanges(known != null ? known : explainSubject(subject, versions)));
      bySubject.put(subject, explanations.getLast());
    }
    return explanations;
  }

  private Explanation limitChanges(Explanation explanation) {
    if (listedFactBytes >= MAX_LISTED_FACT_BYTES) {
      abbreviatedCount++;
      return new Explanation(
          explanation.member(),
          explanation.cited(),
          List.of(),
          explanation.changes().size() + explanation.omittedCount(),
          explanation.areChangesUnknown());
    }
    long factBytes = explanation.changes().stream().mapToLong(FactChange::countFactBytes).sum();
    snapshot.cluster().reserveMemory(factBytes);
    listedFactBytes += factBytes;
    return explanation;
  }

  /** Takes the cited version and any successor from {@code versions}. */
  private Explanation explainSubject(Subject subject, Iterator<RecommendationVersion> versions) {
    RecommendationVersion cited = versions.next();
    RecommendationVersion successor =
        subject.baseline() instanceof Baseline.Successor ? versions.next() : cited;
    var comparison = new Comparison(subject.cited(), subject.baseline());
    Difference difference =
        differences.computeIfAbsent(
            comparison, _ -> compareEvidence(cited, successor, subject.baseline()));
    Snapshot issued = snapshot.rewindTo(subject.issuedAt());
    RuleBundle rules = issued.getEnvironment().rules();
    return new Explanation(
        issued.getMember(cited.getMemberId()).getDemographics(),
        Recommendations.removeEvidence(cited),
        difference.changes().stream().map(change -> change.withCodeNames(rules)).toList(),
        difference.omittedCount(),
        difference.isUnknown());
  }

  private Difference compareEvidence(
      RecommendationVersion cited, RecommendationVersion successor, Baseline baseline) {
    List<Fact> before = EvidenceDiff.listEvidence(cited);
    List<Fact> after =
        switch (baseline) {
          case Baseline.Successor _ -> EvidenceDiff.listEvidence(successor);
          case Baseline.WithdrawalChart(long time) ->
              versionReader
                  .findComparedFacts(VersionId.of(cited), time)
                  .orElseGet(() -> readWithdrawalFacts(cited, time));
          case Baseline.CitedRecords(String memberId, long time) ->
              readFacts(memberId, time, cited, time);
          case Baseline.Unchanged _ -> before;
        };
    List<FactChange> changes =
        after == null
            ? List.of()
            : EvidenceDiff.listChanges(before, after, baseline instanceof Baseline.WithdrawalChart);
    int shownCount =
        listedFactBytes >= MAX_LISTED_FACT_BYTES ? 0 : Math.min(changes.size(), MAX_CHANGE_COUNT);
    return new Difference(
        List.copyOf(changes.subList(0, shownCount)), changes.size() - shownCount, after == null);
  }

  private @Nullable List<Fact> readWithdrawalFacts(RecommendationVersion cited, long withdrawnAt) {
    MemberState previous = snapshot.rewindTo(withdrawnAt - 1).readState(cited.getMemberId());
    return readFacts(
        cited.getMemberId(), withdrawnAt, cited, previous.getEvaluation().getSystemTime());
  }

  /** Reads the {@link ComparedFacts}, or returns null past the read limit or in a suspension. */
  private @Nullable List<Fact> readFacts(
      String memberId, long asOf, RecommendationVersion version, long arrivedAfter) {
    if (readChartBytes >= maxReadChartBytes
        || snapshot.catalog().getSuspensions().isSuspended(memberId, asOf)) {
      return null;
    }
    Snapshot then = snapshot.rewindTo(asOf);
    return then.readChart(
        then.catalog().getDirectory().resolveMerges(memberId, asOf),
        chart -> {
          readChartBytes += chart.segments().stream().mapToLong(segment -> segment.length).sum();
          if (chart.isStreamed()) {
            readChartBytes += MAX_READ_CHART_BYTES;
          }
          return ComparedFacts.listFacts(chart, version, arrivedAfter, asOf, then.getEnvironment());
        });
  }
}
