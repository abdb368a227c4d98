package com.cireda.ledger.service.rules;

import com.cireda.ledger.engine.catalog.CodeTables;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.regex.Pattern;

/** Adapts this release's bundled rules to a cluster's history of rules. */
final class RuleUpgrade {
  /** The SHA-256 of the bundled rules of 0.1.0 to 0.5.0, without their versions. */
  private static final List<String> RELEASED_BUNDLE_DIGESTS =
      List.of(
          "cc95ad010ba8f391d05c15353cc5d832bfdb3b5e956f56598d71a77c364e3221",
          "a71f8fdfd770620d2f95dd1cbc947110322b567c18c6ebe25ecf1279947564b9",
          "c686b6120be7c2289c46bc67db920b58d2d10d6f8da9ada2b0bdadaf19646589",
          "c46a371bb13e003a3ec30c6057fef2c230ff45bdb4f9eaed7f95010337691598",
          "06afcc52221793ae66e85dfc7defeaa23f196ea50421f6848a85e55acd99e201");

  private static final Pattern RULE_VERSION =
      Pattern.compile("(- id: (\\S+)\\s+version: )([0-9]+)");

  private RuleUpgrade() {}

  static boolean isCurrentRelease(String text) {
    return removeVersions(text).equals(removeVersions(RuleBundles.readBundledSource()));
  }

  static boolean isEarlierRelease(String text) {
    return RELEASED_BUNDLE_DIGESTS.contains(
        CodeTables.computeDigest(ByteString.copyFromUtf8(removeVersions(text))));
  }

  /**
   * Returns the bundled rules, with a higher version for each that the cluster last had in another
   * form. A release's own corrections of value sets raise none: like a new drug table, they reissue
   * only the recommendations that they change.
   */
  static String createBundle(Snapshot snapshot, String activeText, boolean replacesEdits) {
    if (isCurrentRelease(activeText)) {
      return activeText;
    }
    String bundled = RuleBundles.readBundledSource();
    boolean isEdited = !isEarlierRelease(activeText);
    if (isEdited && !replacesEdits) {
      throw new LedgerException(
          Code.INVALID_RULES,
          "the active rules are not those of a release. Merge your edits into the bundled rules"
              + " and activate the result, or discard the edits with the replace option");
    }
    RuleBundle bundle = snapshot.catalog().compileRules(bundled);
    List<RuleBundle> predecessors =
        snapshot
            .catalog()
            .getEnvironments()
            .getRuleHistory()
            .listLatestBundles(RuleBundles.parseRuleIds(bundled), snapshot.asOf());
    return RULE_VERSION
        .matcher(bundled)
        .replaceAll(rule ->
            rule.group(1)
                + Math.max(
                    Integer.parseInt(rule.group(3)),
                    bundle.findLowestVersion(rule.group(2), predecessors, isEdited)));
  }

  private static String removeVersions(String text) {
    return RULE_VERSION.matcher(text).replaceAll("$1").strip();
  }
}
