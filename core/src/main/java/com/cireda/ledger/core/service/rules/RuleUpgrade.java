package com.cireda.ledger.core.service.rules;

import com.cireda.ledger.core.catalog.CodeTables;
import com.cireda.ledger.core.rules.Rule;
import com.cireda.ledger.core.rules.RuleBundles;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.Snapshot;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Adapts this release's bundled rules to a cluster's history of rules. */
final class RuleUpgrade {
  /** SHA-256 of the bundled rules of earlier releases. */
  private static final List<String> RELEASED_BUNDLE_DIGESTS =
      List.of("ebd367f8002481374ea7f2adaddced87ca703c777536d28c93a612dee6e0c8aa");

  private static final Pattern RULE_VERSION =
      Pattern.compile("(- id: (\\S+)\\s+version: )([0-9]+)");

  private RuleUpgrade() {}

  /** Returns the bundled rules, each with a version above those that the cluster has had. */
  static String createBundle(Snapshot snapshot, String activeText, boolean replacesEdits) {
    String bundled = RuleBundles.readBundledSource();
    if (removeVersions(activeText).equals(removeVersions(bundled))) {
      return activeText;
    }
    String activeDigest = CodeTables.computeDigest(ByteString.copyFromUtf8(activeText));
    if (!replacesEdits && !RELEASED_BUNDLE_DIGESTS.contains(activeDigest)) {
      throw new LedgerException(
          Code.INVALID_RULES,
          "the active rules are not those of a release. Merge your edits into the bundled rules"
              + " and activate the result, or discard the edits with the replace option");
    }
    Map<String, Integer> lastVersions =
        snapshot
            .catalog()
            .getEnvironments()
            .listLatestBundles(RuleBundles.parseRuleIds(bundled), snapshot.asOf())
            .stream()
            .flatMap(bundle -> bundle.getRules().stream())
            .collect(Collectors.toMap(Rule::id, Rule::version, Math::max));
    return RULE_VERSION
        .matcher(bundled)
        .replaceAll(rule ->
            rule.group(1)
                + Math.max(
                    Integer.parseInt(rule.group(3)),
                    lastVersions.getOrDefault(rule.group(2), 0) + 1));
  }

  private static String removeVersions(String text) {
    return RULE_VERSION.matcher(text).replaceAll("$1");
  }
}
