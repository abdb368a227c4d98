package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FindingOrigin;
import com.cireda.ledger.model.RecommendationVersion;
import com.google.common.collect.Iterables;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a version shows its clinician nothing that an earlier one did not. */
public final class Confirmations {
  private Confirmations() {}

  public static boolean hasSameContent(RecommendationVersion first, RecommendationVersion second) {
    return hasSameConclusion(first, second)
        && EvidenceSet.haveSameFacts(first.getSupportingList(), second.getSupportingList())
        && EvidenceSet.haveSameFacts(first.getContradictingList(), second.getContradictingList());
  }

  /**
   * Returns the author of the findings that {@code later} adds, if they only affirm drugs and
   * allergens that {@code earlier} cites. Otherwise returns null.
   */
  public static @Nullable String findConfirmer(
      RecommendationVersion earlier, RecommendationVersion later, RuleBundle rules) {
    if (!hasSameConclusion(earlier, later)) {
      return null;
    }
    Set<Fact> cited = collectEvidence(earlier);
    var authorIds = new HashSet<String>();
    for (Fact fact : Iterables.concat(later.getSupportingList(), later.getContradictingList())) {
      if (cited.contains(fact)) {
        continue;
      }
      if (!affirmsAny(fact, cited, rules)) {
        return null;
      }
      if (fact.getSourceId().equals(Findings.SOURCE_ID)) {
        authorIds.add(fact.getAuthor());
      }
    }
    return authorIds.size() == 1 ? Iterables.getOnlyElement(authorIds) : null;
  }

  /**
   * Whether new evidence of {@code later} affirms what contradicted {@code earlier}, which may have
   * been the reason for a decision. It does not count if its author has already affirmed it while
   * knowing that contradiction.
   */
  public static boolean reversesContradiction(
      RecommendationVersion earlier,
      RecommendationVersion later,
      Environment environment,
      Directory directory) {
    RuleBundle rules = environment.rules();
    BiPredicate<Fact, Fact> isAnswered =
        (other, finding) -> wasVisible(other, finding) && wasInChart(other, finding, directory);
    // A rule may cite every statement of a drug as contradicting, also those that agree.
    return affirmsContradicted(
            earlier, later, RecommendationVersion::getSupportingList, _ -> true, rules, isAnswered)
        || (environment.isEnabled(EngineFeature.REVERSED_STOPS)
            && affirmsContradicted(
                earlier,
                later,
                Confirmations::listContradictingAffirmations,
                Confirmations::isStop,
                rules,
                isAnswered));
  }

  /**
   * Compares the affirmations that {@code later} adds with the contradicting facts of {@code
   * earlier} that pass {@code isReversible}. {@code isAnswered} takes one of those and an earlier
   * affirmation.
   */
  private static boolean affirmsContradicted(
      RecommendationVersion earlier,
      RecommendationVersion later,
      Function<RecommendationVersion, List<Fact>> listAffirmations,
      Predicate<Fact> isReversible,
      RuleBundle rules,
      BiPredicate<Fact, Fact> isAnswered) {
    if (earlier.getContradictingList().stream().noneMatch(isReversible)) {
      return false;
    }
    Set<Fact> known = new EvidenceSet(listAffirmations.apply(earlier));
    for (Fact added :
        Iterables.filter(listAffirmations.apply(later), fact -> !known.contains(fact))) {
      List<Fact> affirmations =
          known.stream()
              .filter(fact ->
                  fact.hasOrigin()
                      && fact.getAuthor().equals(added.getAuthor())
                      && hasSameSubject(added, fact, rules))
              .toList();
      if (earlier.getContradictingList().stream()
          .filter(isReversible)
          .filter(fact ->
              hasSameSubject(added, fact, rules)
                  || negatesClass(fact, added, earlier.getRuleId(), rules))
          .anyMatch(fact -> affirmations.stream().noneMatch(own -> isAnswered.test(fact, own)))) {
        return true;
      }
    }
    return false;
  }

  private static List<Fact> listContradictingAffirmations(RecommendationVersion version) {
    return version.getContradictingList().stream().filter(fact -> !isStop(fact)).toList();
  }

  private static boolean isStop(Fact fact) {
    return fact.getNegated() || fact.getQualifiersList().contains("stopped");
  }

  /**
   * Whether a drug, allergen or value supports {@code later} that {@code earlier} does not cite, or
   * cites as contradicted. With {@code mayHaveMovedFacts}, a link or merge may have added another
   * author's contradiction after an affirmation, which therefore does not answer it.
   */
  static boolean hasNewSupport(
      RecommendationVersion earlier,
      RecommendationVersion later,
      RuleBundle rules,
      boolean mayHaveMovedFacts) {
    Set<Fact> cited = collectEvidence(earlier);
    return affirmsContradicted(
            earlier,
            later,
            RecommendationVersion::getSupportingList,
            _ -> true,
            rules,
            (other, finding) ->
                wasVisible(other, finding)
                    && (!mayHaveMovedFacts || other.getAuthor().equals(finding.getAuthor())))
        || later.getSupportingList().stream()
            .anyMatch(fact -> !cited.contains(fact) && !affirmsAny(fact, cited, rules));
  }

  /** A rule also cites a negation under another code of the class, or of a shared ingredient. */
  private static boolean negatesClass(
      Fact negation, Fact affirmation, String ruleId, RuleBundle rules) {
    return negation.getNegated()
        && isMedication(negation) == isMedication(affirmation)
        && (rules.shareValueSet(ruleId, negation, affirmation)
            || !Collections.disjoint(
                rules.listIngredients(negation), rules.listIngredients(affirmation)));
  }

  /** Whether the author of {@code finding} had downloaded or recorded {@code other} before it. */
  private static boolean wasVisible(Fact other, Fact finding) {
    return (other.hasOrigin() && other.getAuthor().equals(finding.getAuthor()))
        ? Findings.wasRecordedBefore(other, finding)
        : other.getSystemTime() <= PackageIds.parseSystemTime(finding.getOrigin().getPackageId());
  }

  /**
   * Whether the patient of {@code other} belonged to the member of the package of {@code finding}
   * at its issue. A fact keeps its system time when a link, merge or split moves it.
   */
  private static boolean wasInChart(Fact other, Fact finding, Directory directory) {
    FindingOrigin origin = finding.getOrigin();
    long issuedAt = PackageIds.parseSystemTime(origin.getPackageId());
    String holderId =
        other.hasOrigin()
            ? directory.resolveMerges(other.getPatientId(), issuedAt)
            : directory.getHolder(other.getSourceId(), other.getPatientId(), issuedAt);
    return holderId.equals(
        origin.getMemberId().isEmpty() ? finding.getPatientId() : origin.getMemberId());
  }

  private static boolean hasSameConclusion(
      RecommendationVersion first, RecommendationVersion second) {
    return first.getSeverity() == second.getSeverity()
        && first.getSummary().equals(second.getSummary())
        && first.getSupportingOmittedCount() == second.getSupportingOmittedCount()
        && first.getContradictingOmittedCount() == second.getContradictingOmittedCount();
  }

  private static Set<Fact> collectEvidence(RecommendationVersion version) {
    return new EvidenceSet(
        Iterables.concat(version.getSupportingList(), version.getContradictingList()));
  }

  private static boolean affirmsAny(Fact fact, Set<Fact> cited, RuleBundle rules) {
    return !fact.getNegated()
        && cited.stream()
            .anyMatch(other ->
                !other.getNegated()
                    && hasSameSubject(fact, other, rules)
                    && hasSameRoute(fact, other, rules));
  }

  private static boolean hasSameRoute(Fact first, Fact second, RuleBundle rules) {
    return !isMedication(first) || rules.isTopical(first) == rules.isTopical(second);
  }

  /** Under a generic code, only the text names the substance. */
  private static boolean hasSameSubject(Fact first, Fact second, RuleBundle rules) {
    boolean isSameKind =
        first.getType() == Fact.Type.ALLERGY
            ? second.getType() == Fact.Type.ALLERGY
            : isMedication(first) && isMedication(second);
    if (!isSameKind) {
      return false;
    }
    List<Integer> ingredients = rules.listIngredients(first);
    List<Integer> otherIngredients = rules.listIngredients(second);
    return ingredients.containsAll(otherIngredients)
        && otherIngredients.containsAll(ingredients)
        && (!ingredients.isEmpty()
            || (first.getSystem().equals(second.getSystem())
                && first.getCode().equals(second.getCode())
                && (first.getDisplay().isEmpty()
                    || second.getDisplay().isEmpty()
                    || first.getDisplay().equalsIgnoreCase(second.getDisplay()))));
  }

  private static boolean isMedication(Fact fact) {
    return switch (fact.getType()) {
      case MEDICATION_ORDER, MEDICATION_DISPENSE, MEDICATION_STATEMENT -> true;
      default -> false;
    };
  }
}
