package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One member in the reference model. It keeps whole histories and searches them linearly. */
final class MemberModel {
  /** What a new version must differ in. */
  record Content(
      int ruleVersion,
      int identityVersion,
      Severity severity,
      String summary,
      Set<Fact> supporting,
      Set<Fact> contradicting) {}

  record Version(
      String ruleId, int number, long time, Content content, Map<String, Long> watermarks) {}

  record IssuedPackage(
      String memberId,
      String deviceId,
      long time,
      int identityVersion,
      List<Version> shown,
      Set<Identifier> chartIdentifiers) {}

  /** {@code cited} and {@code version} are null when the device cited unknown ones. */
  record SavedAction(
      String deviceId,
      long time,
      Action action,
      Verdict.Reason reason,
      IssuedPackage cited,
      Version version) {}

  private record EvaluationInput(
      long time, Set<Fact> facts, Set<Source.Kind> behindKinds, List<Fact> replacedFacts) {}

  final String memberId;
  final Set<Identifier> identifiers = new LinkedHashSet<>();
  final List<Version> versions = new ArrayList<>();
  final List<IssuedPackage> packages = new ArrayList<>();
  final List<SavedAction> actions = new ArrayList<>();

  /** Without the death, which follows from the identifiers. */
  Demographics demographics;

  int identityVersion;
  String mergedInto = "";
  Map<String, Version> standing = Map.of();

  private final FactModel facts;
  private final PatientModel patients;
  private final FindingModel findings;
  private EvaluationInput lastInput;

  MemberModel(String memberId, FactModel facts, PatientModel patients, FindingModel findings) {
    this.findings = findings;
    this.patients = patients;
    this.memberId = memberId;
    this.facts = facts;
  }

  Demographics computeDemographics() {
    return patients.isDeceased(identifiers)
        ? demographics.toBuilder().setDeceasedAt(PatientModel.DEATH_TIME).build()
        : demographics;
  }

  void evaluateMember(RuleBundle bundle, long time) {
    standing = computeStanding(bundle, time);
    standing.values().stream()
        .filter(version -> version.time == time && !versions.contains(version))
        .forEach(versions::add);
    lastInput =
        new EvaluationInput(
            time,
            collectInputFacts(bundle),
            facts.listBehindKinds(identifiers, time),
            listReplacedFacts());
  }

  /** Returns whether an evaluation at {@code time} would issue or withdraw a version. */
  boolean isOutdated(RuleBundle bundle, long time) {
    return !standing.equals(computeStanding(bundle, time));
  }

  /** Returns whether facts or rules changed, or a source recovered, since the last evaluation. */
  boolean hasInputChanged(RuleBundle bundle, long rulesActivatedAt, long time) {
    return rulesActivatedAt > lastInput.time
        || !lastInput.facts.equals(collectInputFacts(bundle))
        || !facts.listBehindKinds(identifiers, time).containsAll(lastInput.behindKinds);
  }

  /**
   * Returns whether any fact was replaced since the last evaluation, while one of {@code
   * allActions} was applied on a record of this member that the rules no longer read.
   */
  boolean mayNeedReview(RuleBundle bundle, List<SavedAction> allActions) {
    var unreadKeys =
        facts.listRevisions(identifiers).stream()
            .filter(fact -> fact.getStatus() == Fact.Status.ACTIVE && !bundle.isRelevant(fact))
            .map(FactModel::getRecordKey)
            .toList();
    return !lastInput.replacedFacts.equals(listReplacedFacts())
        && allActions.stream()
            .filter(saved -> saved.reason == Verdict.Reason.APPLIED && saved.version != null)
            .flatMap(saved -> saved.version.content.supporting.stream())
            .map(FactModel::getRecordKey)
            .anyMatch(unreadKeys::contains);
  }

  private List<Fact> listReplacedFacts() {
    return facts.listRevisions(identifiers).stream().filter(facts::isReplaced).toList();
  }

  List<RuleOutcome> evaluateRules(RuleBundle bundle, long time) {
    return bundle
        .evaluate(createInput(bundle, time, facts.listBehindKinds(identifiers, time)))
        .outcomes();
  }

  List<SavedAction> listApplied(Version version) {
    return actions.stream()
        .filter(saved -> saved.reason == Verdict.Reason.APPLIED && version.equals(saved.version))
        .toList();
  }

  /** Lists the versions that a change of {@code moved} affects, before it raises the identity. */
  List<Version> listAffectedVersions(List<Identifier> moved) {
    return versions.stream()
        .filter(version ->
            version.content.identityVersion == identityVersion
                || facts.listRevisions(moved).stream()
                    .anyMatch(fact ->
                        version.content.supporting.contains(fact)
                            || version.content.contradicting.contains(fact)))
        .toList();
  }

  private Map<String, Version> computeStanding(RuleBundle bundle, long time) {
    var result = new TreeMap<String, Version>();
    List<RuleOutcome> outcomes = evaluateRules(bundle, time);
    for (int index = 0; index < outcomes.size() && mergedInto.isEmpty(); index++) {
      Rule rule = bundle.getRules().get(index);
      Version current = standing.get(rule.id());
      Content content = null;
      if (outcomes.get(index) instanceof RuleOutcome.Fires fires) {
        content = createContent(rule, fires);
      } else if (outcomes.get(index) instanceof RuleOutcome.Unknown
          && current != null
          && current.content.identityVersion == identityVersion) {
        content = reviseUntilStable(bundle, index, current, time);
      }
      new TransitionChecks(
              facts,
              rule,
              facts.listBehindKinds(identifiers, time),
              current != null && current.content.identityVersion == identityVersion
                  ? current.content
                  : null,
              content)
          .checkTransition(outcomes.get(index) instanceof RuleOutcome.Unknown);
      if (content != null) {
        result.put(
            rule.id(),
            current != null && current.content.equals(content)
                ? current
                : createVersion(rule, content, time));
      }
    }
    return result;
  }

  /** Returns the fixed point of {@link #reviseContent}: unchanged input must make no version. */
  private Content reviseUntilStable(RuleBundle bundle, int ruleIndex, Version version, long time) {
    var visited = new LinkedHashSet<Content>();
    Content content = version.content;
    while (content != null && visited.add(content)) {
      var revised =
          new Version(version.ruleId, version.number, version.time, content, version.watermarks);
      content = reviseContent(bundle, ruleIndex, revised, time);
    }
    if (visited.size() > 1 && !visited.getLast().equals(content)) {
      throw new AssertionError(
          "revisions of %s at %d do not converge: %s, then %s"
              .formatted(version.ruleId, time, visited, content));
    }
    return content;
  }

  /** Returns what stands while the rule is unknown, or null. It cites no replaced fact. */
  private Content reviseContent(RuleBundle bundle, int ruleIndex, Version version, long time) {
    Content current = version.content;
    Rule rule = bundle.getRules().get(ruleIndex);
    List<Fact> supporting = current.supporting.stream().map(facts::findRecoding).toList();
    Set<Source.Kind> behindKinds = facts.listBehindKinds(identifiers, time);
    List<Fact> retained =
        behindKinds.contains(Source.Kind.PHARMACY) ? listCitedFacts(current) : supporting;
    var input =
        new RuleInput(
            computeDemographics(), listRelevantFacts(bundle), time, behindKinds, _ -> retained);
    var finding =
        new RuleOutcome.Fires(
            current.severity,
            current.summary,
            supporting,
            current.contradicting.stream()
                .filter(fact ->
                    current.supporting.contains(fact)
                        || !supporting.contains(facts.findRecoding(fact)))
                .map(facts::findRecoding)
                .toList(),
            List.of());
    RuleOutcome.Fires confirmed = current.ruleVersion == rule.version() ? finding : null;
    // A new rule version also keeps what it would have issued.
    List<Fact> cited =
        Stream.concat(supporting.stream(), finding.contradicting().stream())
            .filter(bundle::isRelevant)
            .distinct()
            .toList();
    if (confirmed == null
        && bundle
                .evaluate(
                    new RuleInput(demographics, cited, version.time, Set.of(), _ -> supporting))
                .outcomes()
                .get(ruleIndex)
            instanceof RuleOutcome.Fires fires) {
      confirmed = fires.withEvidence(supporting, finding.contradicting());
    }
    return Stream.of(
            bundle.evaluateFactsInHand(ruleIndex, input, finding),
            bundle.evaluateStanding(
                ruleIndex, input, confirmed == null ? finding : confirmed, confirmed != null))
        .map(assessment -> assessment.outcomes().getFirst())
        .filter(RuleOutcome.Fires.class::isInstance)
        .findFirst()
        .map(outcome -> createContent(rule, (RuleOutcome.Fires) outcome))
        .orElse(null);
  }

  /** Lists the evidence in its current form, with one variant of each supporting record. */
  private List<Fact> listCitedFacts(Content content) {
    var supportingKeys = content.supporting.stream().map(FactModel::getRecordKey).toList();
    return Stream.concat(
            content.supporting.stream(),
            content.contradicting.stream()
                .filter(fact -> !supportingKeys.contains(FactModel.getRecordKey(fact))))
        .map(facts::findRecoding)
        .toList();
  }

  private Stream<Fact> streamVariants(List<Fact> selected) {
    var keys = selected.stream().map(FactModel::getRecordKey).toList();
    return facts.listEffective(identifiers).stream()
        .filter(fact -> keys.contains(FactModel.getRecordKey(fact)));
  }

  private Content createContent(Rule rule, RuleOutcome.Fires fires) {
    return new Content(
        rule.version(),
        identityVersion,
        fires.severity(),
        fires.summary(),
        Set.copyOf(fires.supporting()),
        Stream.concat(
                fires.contradicting().stream(),
                streamVariants(fires.supporting())
                    .filter(fact -> !fires.supporting().contains(fact)))
            .collect(Collectors.toSet()));
  }

  private Version createVersion(Rule rule, Content content, long time) {
    int number =
        1 + (int) versions.stream().filter(version -> version.ruleId.equals(rule.id())).count();
    return new Version(
        rule.id(), number, time, content, facts.listWatermarks(rule.neededKinds(), identifiers));
  }

  private RuleInput createInput(RuleBundle bundle, long time, Set<Source.Kind> behindKinds) {
    return new RuleInput(
        computeDemographics(),
        listRelevantFacts(bundle),
        time,
        behindKinds,
        ruleId ->
            standing.containsKey(ruleId)
                    && facts.listBehindKinds(identifiers, time).contains(Source.Kind.PHARMACY)
                ? listCitedFacts(standing.get(ruleId).content)
                : List.of());
  }

  private Set<Fact> collectInputFacts(RuleBundle bundle) {
    return Stream.concat(
            streamVariants(listRelevantFacts(bundle)), facts.disputes.streamMarkers(identifiers))
        .collect(Collectors.toSet());
  }

  private List<Fact> listRelevantFacts(RuleBundle bundle) {
    return Streams.concat(
            facts.listEffective(identifiers).stream().filter(bundle::isRelevant),
            findings.streamMarkers(memberId),
            facts
                .disputes
                .streamMarkers(identifiers)
                .filter(marker -> marker.getStatus() == Fact.Status.ACTIVE))
        .toList();
  }
}
