package com.cireda.ledger.core.service;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.StagedRules;
import com.cireda.ledger.core.rules.InvalidBundleException;
import com.cireda.ledger.core.rules.Rule;
import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.rules.RuleInput;
import com.cireda.ledger.core.rules.RuleOutcome;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.terminology.Terminology;
import com.cireda.ledger.core.terminology.Vocabulary;
import com.cireda.ledger.core.timeline.Timeline;
import com.cireda.ledger.core.view.AsOf;
import com.cireda.ledger.core.view.Page;
import com.cireda.ledger.core.view.RuleChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Function;

/** Validates, previews and activates rule bundles. */
public final class RuleService {
  private static final int PREVIEW_BATCH_MEMBER_COUNT = 500;

  /** A larger chart is read alone. */
  private static final int PREVIEW_BATCH_CHART_HEAP_BYTES = 256 << 10;

  /** Bounds one preview request; the page's cursor continues with the next member. */
  private static final int PREVIEW_MAX_BATCH_COUNT = 100;

  /** The bundle in force. */
  public record ActiveBundle(long activatedAt, String text, List<Rule> rules) {}

  private final Transactions transactions;

  RuleService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** Activates {@code text} unless the cluster has rules already. Every node may call it. */
  public void bootstrapRules(String text) {
    if (transactions.getLocalSnapshot().getEnvironment().rulesActivatedAt() == 0) {
      var staging = new RuleStaging();
      Position position =
          transactions.commitExclusive(
              Principal.ROOT,
              Registers.RULES,
              snapshot ->
                  snapshot.getEnvironment().rulesActivatedAt() == 0
                      ? planActivation(snapshot, text, staging)
                      : new Proposal());
      transactions.awaitSnapshot(position);
    }
  }

  public AsOf<ActiveBundle> getActive(Principal user, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginRead(user, asOf);
    Environment environment = snapshot.getEnvironment();
    long activatedAt = environment.rulesActivatedAt();
    String text = snapshot.catalog().getEnvironments().getBundleText(activatedAt);
    return new AsOf<>(
        snapshot.asOf(), new ActiveBundle(activatedAt, text, environment.rules().getRules()));
  }

  /** Returns the rules of {@code text} if it could be activated now. */
  public List<Rule> validateBundle(Principal admin, String text) {
    return compileBundle(transactions.beginRead(admin, OptionalLong.empty()), text).getRules();
  }

  /** Returns whether the rules that this node last saw activated match codes literally. */
  public boolean needsUpgrade() {
    return !transactions.getLocalSnapshot().getEnvironment().rules().usesTerminology();
  }

  /** Activates the bundled rules. Edited ones are replaced only with {@code replacesEdits}. */
  public long upgradeBundle(Principal admin, boolean replacesEdits) {
    var staging = new RuleStaging();
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          String text = RuleUpgrade.createBundle(snapshot, getActiveText(snapshot), replacesEdits);
          return Transactions.addAudit(
              planActivation(snapshot, text, staging),
              snapshot,
              admin,
              "activateRules",
              "",
              "bundled");
        };
    return transactions.commitExclusive(admin, Registers.RULES, planner).systemTime();
  }

  public long activateBundle(Principal admin, String text) {
    var staging = new RuleStaging();
    Function<Snapshot, Proposal> planner =
        snapshot ->
            Transactions.addAudit(
                planActivation(snapshot, text, staging), snapshot, admin, "activateRules", "", "");
    return transactions.commitExclusive(admin, Registers.RULES, planner).systemTime();
  }

  /** Lists the findings that {@code text} would change. A page ends with a whole member. */
  public Page<RuleChange> previewBundle(Principal admin, String text, PageRequest page) {
    Snapshot snapshot = transactions.beginAuditedRead(admin, page.asOf(), "previewRules", "", "");
    RuleBundle candidate = compileBundle(snapshot, text);
    Environment environment = snapshot.getEnvironment();
    // A rule version has one meaning, so only the rules that differ can change a finding.
    RuleBundle oldRules = environment.rules().removeRulesOf(candidate);
    RuleBundle newRules = candidate.removeRulesOf(environment.rules());
    var changes = new ArrayList<RuleChange>();
    String cursor = page.cursor();
    for (int batch = 0; batch < PREVIEW_MAX_BATCH_COUNT; batch++) {
      List<Member> members =
          snapshot
              .catalog()
              .getDirectory()
              .listMembers("", cursor, snapshot.asOf(), PREVIEW_BATCH_MEMBER_COUNT);
      if (members.isEmpty()) {
        return new Page<>(snapshot.asOf(), changes, null);
      }
      List<List<Row>> charts =
          snapshot.readRows(
              members.stream()
                  .map(member ->
                      snapshot.planChartRead(member.getMemberId(), PREVIEW_BATCH_CHART_HEAP_BYTES))
                  .toList());
      for (int i = 0; i < members.size(); i++) {
        if (changes.size() >= page.limit()) {
          return new Page<>(snapshot.asOf(), changes, cursor);
        }
        Member member = members.get(i);
        cursor = member.getMemberId();
        Timeline timeline =
            snapshot.decodeChart(
                cursor, charts.get(i), chart -> Timeline.of(chart, snapshot.asOf()));
        var freshness = Freshness.of(environment, member.getIdentifiersList(), snapshot.asOf());
        var before = listFindings(oldRules, member, timeline, freshness);
        var after = listFindings(newRules, member, timeline, freshness);
        var ruleIds = new TreeSet<>(before.keySet());
        ruleIds.addAll(after.keySet());
        for (String ruleId : ruleIds) {
          if (!Objects.equals(before.get(ruleId), after.get(ruleId))) {
            changes.add(new RuleChange(cursor, ruleId, before.get(ruleId), after.get(ruleId)));
          }
        }
      }
    }
    return new Page<>(snapshot.asOf(), changes, cursor);
  }

  private static Map<String, RuleOutcome.Fires> listFindings(
      RuleBundle bundle, Member member, Timeline timeline, Freshness freshness) {
    var input =
        new RuleInput(
            member.getDemographics(),
            timeline.listEffective(bundle::isRelevant),
            freshness.systemTime(),
            freshness.getBehindKinds(),
            ruleId -> List.of());
    List<RuleOutcome> outcomes = bundle.evaluate(input).outcomes();
    var findings = new HashMap<String, RuleOutcome.Fires>();
    for (int i = 0; i < outcomes.size(); i++) {
      if (outcomes.get(i) instanceof RuleOutcome.Fires fires) {
        findings.put(bundle.getRules().get(i).id(), fires);
      }
    }
    return findings;
  }

  private static Proposal planActivation(Snapshot snapshot, String text, RuleStaging staging) {
    RuleBundle bundle = compileBundle(snapshot, text);
    // A resend must not make every member pending again.
    if (getActiveText(snapshot).equals(text)) {
      return new Proposal();
    }
    var staged = StagedRules.newBuilder().setRuleBundle(text);
    if (bundle.usesTerminology()
        && RuleStaging.getTableSet(snapshot).getDrugTableDigest().isEmpty()) {
      staged.setDrugTable(Terminology.readBundledTable());
    }
    return staging.stageRules(snapshot, staged.build());
  }

  private static String getActiveText(Snapshot snapshot) {
    long activatedAt = snapshot.getEnvironment().rulesActivatedAt();
    return snapshot.catalog().getEnvironments().getBundleText(activatedAt);
  }

  /**
   * A rule version never has two meanings. Versions never fall, so each rule's last one decides.
   */
  private static RuleBundle compileBundle(Snapshot snapshot, String text) {
    try {
      var vocabulary =
          new Vocabulary(
              TerminologyService.getBaseTable(snapshot),
              snapshot.getEnvironment().rules().getVocabulary().localCodesBySource());
      RuleBundle bundle = snapshot.catalog().compileRules(text).withVocabulary(vocabulary);
      bundle.checkIngredients();
      snapshot
          .catalog()
          .getEnvironments()
          .listLatestBundles(bundle.getRules().stream().map(Rule::id).toList(), snapshot.asOf())
          .forEach(bundle::checkSuccessorOf);
      return bundle;
    } catch (InvalidBundleException e) {
      throw new LedgerException(Code.INVALID_RULES, String.valueOf(e.getMessage()));
    }
  }
}
