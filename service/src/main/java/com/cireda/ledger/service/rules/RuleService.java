package com.cireda.ledger.service.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.Environments;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.InvalidBundleException;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.terminology.Terminology;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.StagedRules;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.RuleChange;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Validates, previews and activates rule bundles. */
public final class RuleService {

  /** The bundle in force. */
  public record ActiveBundle(long activatedAt, String text, List<Rule> rules) {}

  private final Transactions transactions;

  public RuleService(Transactions transactions) {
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

  /** Replaces the unedited rules of an earlier release with this one's. Every node may call it. */
  public void upgradeUneditedRules() {
    Predicate<Snapshot> isDue =
        snapshot ->
            hasInheritedRules(snapshot) && RuleUpgrade.isEarlierRelease(getActiveText(snapshot));
    if (isDue.test(transactions.getLocalSnapshot())) {
      var staging = new RuleStaging();
      transactions.awaitSnapshot(
          transactions.commitExclusive(
              Principal.ROOT,
              Registers.RULES,
              snapshot ->
                  isDue.test(snapshot) ? planUpgrade(snapshot, false, staging) : new Proposal()));
    }
  }

  /**
   * Returns whether the rules that this node last saw activated are still those of an earlier
   * release's time, and differ from this release's.
   */
  public boolean hasInheritedRules() {
    return hasInheritedRules(transactions.getLocalSnapshot());
  }

  private static boolean hasInheritedRules(Snapshot snapshot) {
    long upgradeTime = snapshot.catalog().getEnvironments().findLatestVersionStartTime();
    String text = getActiveText(snapshot);
    return !text.isEmpty()
        && (upgradeTime > snapshot.asOf()
            || text.equals(getActiveText(snapshot.rewindTo(upgradeTime - 1))))
        && !RuleUpgrade.isCurrentRelease(text);
  }

  public AsOf<ActiveBundle> getActive(Principal user, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginRead(user, asOf);
    Environment environment = snapshot.getEnvironment();
    long activatedAt = environment.rulesActivatedAt();
    String text = snapshot.catalog().getEnvironments().getRuleHistory().getBundleText(activatedAt);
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
    return transactions
        .commitExclusive(
            admin,
            Registers.RULES,
            snapshot ->
                Transactions.addAudit(
                    planUpgrade(snapshot, replacesEdits, staging),
                    snapshot,
                    admin,
                    "activateRules",
                    "",
                    "bundled"))
        .systemTime();
  }

  private static Proposal planUpgrade(
      Snapshot snapshot, boolean replacesEdits, RuleStaging staging) {
    String text = RuleUpgrade.createBundle(snapshot, getActiveText(snapshot), replacesEdits);
    return planActivation(snapshot, text, snapshot.catalog().compileRules(text), staging);
  }

  public long activateBundle(Principal admin, String text) {
    return activateBundle(admin, text, OptionalLong.empty());
  }

  /** {@code baseTime} is a system time at which the bundle that {@code text} edits was active. */
  public long activateBundle(Principal admin, String text, OptionalLong baseTime) {
    var staging = new RuleStaging();
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          checkNoLostUpdate(snapshot, admin, text, baseTime);
          return Transactions.addAudit(
              planActivation(snapshot, text, staging), snapshot, admin, "activateRules", "", "");
        };
    return transactions.commitExclusive(admin, Registers.RULES, planner).systemTime();
  }

  /** Lists the recommendations that {@code text} would issue, reissue or withdraw. */
  public Page<RuleChange> previewBundle(Principal admin, String text, PageRequest page) {
    Snapshot snapshot = transactions.beginAuditedRead(admin, page.asOf(), "previewRules", "", "");
    // Release 0.4.0 previewed any earlier time with its own version, 4.
    int engineVersion =
        Math.max(
            EngineFeature.RELEASE_0_4_WRITES.getVersion(),
            snapshot.getEnvironment().engineVersion());
    Page<RuleChange> changes =
        new RulePreview(snapshot, compileBundle(snapshot, text).withEngineVersion(engineVersion))
            .readPage(page);
    transactions.auditMembers(
        admin, "previewRules", changes.items().stream().map(RuleChange::memberId));
    return changes;
  }

  private static void checkNoLostUpdate(
      Snapshot snapshot, Principal admin, String text, OptionalLong baseTime) {
    String active = getActiveText(snapshot);
    if (baseTime.isEmpty()) {
      checkRuleIds(snapshot, admin, text);
    } else if (!active.equals(text)
        && (baseTime.getAsLong() > snapshot.asOf()
            || !active.equals(getActiveText(snapshot.rewindTo(baseTime.getAsLong()))))) {
      throw new LedgerException(
          Code.RULES_CHANGED,
          "another bundle was activated after "
              + Transactions.formatTime(baseTime.getAsLong())
              + "; apply your edits to the active one");
    }
  }

  /**
   * Versions never fall, so an outdated bundle can undo a change only by lacking an added rule or
   * by having a removed one. Two people may share an actor, so the actor of that change may undo it
   * only in an activation that does nothing else.
   */
  private static void checkRuleIds(Snapshot snapshot, Principal admin, String text) {
    Environment environment = snapshot.getEnvironment();
    Environments environments = snapshot.catalog().getEnvironments();
    var activeIds = new TreeSet<String>();
    environment.rules().getRules().forEach(rule -> activeIds.add(rule.id()));
    var proposedIds = new TreeSet<String>();
    List<Rule> proposedRules = compileBundle(snapshot, text).getRules();
    proposedRules.forEach(rule -> proposedIds.add(rule.id()));
    Map<String, Long> changeTimes =
        environments
            .getRuleHistory()
            .findMembershipChangeTimes(
                Sets.symmetricDifference(activeIds, proposedIds), snapshot.asOf());
    // A mere removal adds no line, not even to a value set that no rule's version covers.
    boolean addsLines =
        activeIds.containsAll(proposedIds)
            && !getActiveText(snapshot)
                .lines()
                .collect(Collectors.toSet())
                .containsAll(text.lines().filter(line -> !line.isBlank()).toList());
    boolean hasOtherEdit =
        addsLines
            || Set.copyOf(changeTimes.values()).size() > 1
            || proposedRules.stream()
                .anyMatch(rule ->
                    !changeTimes.containsKey(rule.id())
                        && !environment.rules().getRules().contains(rule));
    BiConsumer<String, Long> checkActor =
        (ruleId, changedAt) -> {
          Read read =
              new Read.Get(
                  snapshot.catalog().getPartition(""), Table.AUDIT, Keys.encode(changedAt));
          AuditRecord change = Messages.parseFirst(AuditRecord.parser(), snapshot.readRows(read));
          if (change != null && (hasOtherEdit || !change.getActor().equals(admin.formatActor()))) {
            throw new LedgerException(
                Code.RULES_CHANGED,
                "the bundle %s the rule %s, which may undo the change by %s at %s; if that is intended, pass replaces=%s"
                    .formatted(
                        activeIds.contains(ruleId) ? "removes" : "restores",
                        ruleId,
                        change.getActor(),
                        Transactions.formatTime(changedAt),
                        Transactions.formatTime(environment.rulesActivatedAt())));
          }
        };
    changeTimes.forEach(checkActor);
    // The last activation may have edited a rule that this one removes.
    Sets.difference(activeIds, proposedIds)
        .forEach(ruleId -> checkActor.accept(ruleId, environment.rulesActivatedAt()));
  }

  private static Proposal planActivation(Snapshot snapshot, String text, RuleStaging staging) {
    return planActivation(snapshot, text, compileBundle(snapshot, text), staging);
  }

  private static Proposal planActivation(
      Snapshot snapshot, String text, RuleBundle bundle, RuleStaging staging) {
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
    return snapshot.catalog().getEnvironments().getRuleHistory().getBundleText(activatedAt);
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
      bundle.checkIngredients(/* allowsUnknown= */ false);
      bundle.checkCodes();
      bundle.checkSuccessorOf(
          snapshot
              .catalog()
              .getEnvironments()
              .getRuleHistory()
              .listLatestBundles(
                  bundle.getRules().stream().map(Rule::id).toList(), snapshot.asOf()));
      return bundle;
    } catch (InvalidBundleException e) {
      throw new LedgerException(Code.INVALID_RULES, String.valueOf(e.getMessage()));
    }
  }
}
