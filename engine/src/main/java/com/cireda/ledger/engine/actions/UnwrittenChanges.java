package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.evaluation.Confirmations;
import com.cireda.ledger.engine.evaluation.EvaluationRows;
import com.cireda.ledger.engine.evaluation.MemberEvaluation;
import com.cireda.ledger.engine.evaluation.RuleEvaluation;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the findings since a member's last written evaluation do to its standing versions. */
final class UnwrittenChanges {
  private final MemberStore.Head written;
  private final MemberEvaluation evaluation;
  private final EvaluationRows rows;
  private final Environment environment;
  private final Directory directory;

  /** The written state with the decisions since. */
  private final FlatState state;

  /**
   * The rules whose standing version a package may show, or continues one that it may show, and
   * that no finding has superseded.
   */
  private final Set<String> citableRuleIds;

  /** The standing versions that a preview has replaced other than by a confirmation. */
  private final Set<String> supersededRuleIds = new HashSet<>();

  /** By rule id, the clinician whose findings have confirmed its standing version. */
  private final Map<String, String> confirmers = new HashMap<>();

  /** Those rules whose decision the findings end, because they reverse a contradiction. */
  private final Set<String> reopenedRuleIds = new HashSet<>();

  /** By rule id, the last preview of a citable version. */
  private final Map<String, RuleEvaluation> previews = new HashMap<>();

  private boolean hasFindings;

  /** Takes over {@code citableRuleIds}. */
  UnwrittenChanges(
      MemberStore.Head written,
      MemberEvaluation evaluation,
      Set<String> citableRuleIds,
      EvaluationRows rows,
      Environment environment,
      Directory directory) {
    this.written = written;
    this.evaluation = evaluation;
    this.citableRuleIds = citableRuleIds;
    this.rows = rows;
    this.environment = environment;
    this.directory = directory;
    state = FlatState.of(written.state());
  }

  /** Receives the decisions. */
  FlatState getState() {
    return state;
  }

  MemberStore.Head toHead() {
    return new MemberStore.Head(written.member(), state.toMessage());
  }

  Set<String> getCitableRuleIds() {
    return citableRuleIds;
  }

  Map<String, String> getConfirmers() {
    return confirmers;
  }

  boolean hasFindings() {
    return hasFindings;
  }

  boolean isReopened(String ruleId) {
    return reopenedRuleIds.contains(ruleId);
  }

  /** See {@link MemberEvaluation#addFindings}. */
  boolean addFindings(ChartBlock block, long setBits) {
    hasFindings = true;
    return evaluation.addFindings(block, setBits);
  }

  /** See {@link MemberEvaluation#buildResult}. */
  EvaluationResult buildResult(MemberState previous) {
    return evaluation.buildResult(previous);
  }

  /** Whether a decision of {@code clinicianId} would not reach the version that follows. */
  boolean affectsDecision(String ruleId, String clinicianId) {
    return supersededRuleIds.contains(ruleId)
        || reopenedRuleIds.contains(ruleId)
        || !confirmers.getOrDefault(ruleId, clinicianId).equals(clinicianId);
  }

  /** Whether the findings withdraw the rule's recommendation, or issue one where none stands. */
  boolean changesStatus(String ruleId) {
    RuleEvaluation preview = evaluation.previewRule(ruleId);
    return preview != null
        && preview.stands() == (Recommendations.findStanding(written.state(), ruleId) == null);
  }

  /** Records what {@code facts}, the last ones added, do to each citable version. */
  void previewFindings(List<Fact> facts) {
    boolean hasRetraction = facts.stream().anyMatch(DecidedFindings::isRetraction);
    evaluation.evaluateOutdatedRules();
    for (String ruleId : List.copyOf(citableRuleIds)) {
      RuleEvaluation preview = evaluation.previewRule(ruleId);
      if (preview == null) {
        continue;
      }
      RuleEvaluation last = previews.put(ruleId, preview);
      if (!preview.equals(last)
          && !keepsVersion(
              ruleId, last == null ? null : last.getNewVersion(), preview, hasRetraction)) {
        citableRuleIds.remove(ruleId);
        supersededRuleIds.add(ruleId);
        confirmers.remove(ruleId);
        evaluation.supersedeVersion(ruleId);
      }
    }
  }

  /**
   * Returns whether {@code preview} repeats or confirms {@code previewed}, or the standing version
   * if that is null. Records a confirmation.
   */
  private boolean keepsVersion(
      String ruleId,
      @Nullable RecommendationVersion previewed,
      RuleEvaluation preview,
      boolean hasRetraction) {
    RecommendationVersion issued = preview.getNewVersion();
    if (issued == null) {
      return preview.stands() && previewed == null;
    }
    if (previewed != null && Confirmations.hasSameContent(previewed, issued)) {
      return true;
    }
    RecommendationVersion earlier =
        previewed != null
            ? previewed
            : rows.readVersion(
                Objects.requireNonNull(Recommendations.findStanding(written.state(), ruleId)));
    String clinicianId =
        hasRetraction ? null : Confirmations.findConfirmer(earlier, issued, environment.rules());
    if (clinicianId == null || !confirmers.getOrDefault(ruleId, clinicianId).equals(clinicianId)) {
      return false;
    }
    confirmers.put(ruleId, clinicianId);
    if (Confirmations.reversesContradiction(earlier, issued, environment, directory)) {
      reopenedRuleIds.add(ruleId);
    }
    return true;
  }
}
