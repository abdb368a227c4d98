package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Source;
import com.google.common.collect.ImmutableSetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** Validates a bundle's YAML and compiles its rules. docs/rule-bundles.md has the format. */
final class BundleCompiler {
  private static final int MAX_RULE_COUNT = 100;

  /** Bounds an evaluation, in which each node runs once and sorts a member's facts at worst. */
  private static final int MAX_NODE_COUNT = 10_000;

  /** The limit of a CDS Hooks card's summary. */
  private static final int MAX_SUMMARY_LENGTH = 139;

  private static final SequencedMap<String, Source.Kind> KINDS =
      indexByName(EnumSet.range(Source.Kind.LAB, Source.Kind.HOME));
  private static final SequencedMap<String, Severity> SEVERITIES =
      indexByName(EnumSet.range(Severity.INFO, Severity.CRITICAL));

  private final BundleFormat format;
  private final Map<String, ValueSet> valueSets;
  private final Map<String, ValueSet> usedSets = new LinkedHashMap<>();
  private final Set<String> ruleIds = new HashSet<>();
  private final SetUsage usage = new SetUsage();
  private final ImmutableSetMultimap.Builder<Integer, SetRead> readsBySet =
      ImmutableSetMultimap.builder();
  private int bindingCount;
  private int nodeCount;

  private BundleCompiler(BundleFormat format, Map<String, ValueSet> valueSets) {
    this.format = format;
    this.valueSets = valueSets;
  }

  static CompiledBundle compileBundle(String yaml) {
    YamlNode bundle = YamlNode.parse(yaml);
    BundleFormat format = parseFormat(bundle);
    var parser = new ValueSetParser(bundle, format);
    var compiler = new BundleCompiler(format, parser.getValueSets());
    List<CompiledRule> rules =
        bundle.getField("rules").asList().stream().map(compiler::compileRule).toList();
    List<ValueSet> usedSets = List.copyOf(compiler.usedSets.values());
    List<ValueSet> unrelatedSets =
        bundle.findField("unrelated").stream()
            .map(name -> name.asChoice(parser.getValueSets()))
            .toList();
    return new CompiledBundle(
        rules,
        usedSets,
        parser.getDeclaredIngredients(),
        Classifier.of(format, usedSets, unrelatedSets, compiler.usage, parser.getCodeNames()),
        compiler.readsBySet.build(),
        compiler.bindingCount);
  }

  private static BundleFormat parseFormat(YamlNode bundle) {
    YamlNode version = bundle.getField("format");
    switch (version.asVersion()) {
      case 1 -> bundle.checkKeys("format", "systems", "valueSets", "rules");
      case BundleFormat.LATEST_VERSION ->
          bundle.checkKeys(
              "format",
              "systems",
              "valueSets",
              "rules",
              "unrelated",
              "orderExpiryDays",
              "excludedKeywords");
      default ->
          throw version.createError(
              "this release reads formats 1 to " + BundleFormat.LATEST_VERSION);
    }
    return new BundleFormat(
        version.asVersion(),
        bundle
            .findField("orderExpiryDays")
            .map(days -> Integer.parseInt(days.asMatch("[1-9][0-9]{0,4}")))
            .orElse(0));
  }

  boolean hasValueSet(String name) {
    return valueSets.containsKey(name);
  }

  ValueSet useValueSet(String name, YamlNode source) {
    ValueSet valueSet = valueSets.get(name);
    if (valueSet == null) {
      throw source.createError("'" + name + "' is not a value set or an earlier binding");
    }
    usedSets.put(name, valueSet);
    return valueSet;
  }

  SetUsage getUsage() {
    return usage;
  }

  void addRead(SetRead read) {
    readsBySet.put(read.setIndex(), read);
  }

  int allocateBindingIndex() {
    return bindingCount++;
  }

  void countNodes(int count, YamlNode source) {
    nodeCount += count;
    if (nodeCount > MAX_NODE_COUNT) {
      throw source.createError("bundle exceeds " + MAX_NODE_COUNT + " expression nodes");
    }
  }

  private CompiledRule compileRule(YamlNode node) {
    node.checkKeys(
        "id",
        "version",
        "title",
        "citations",
        "needs",
        "forEach",
        "let",
        "when",
        "findings",
        "supporting",
        "contradicting");
    var rule =
        new Rule(
            node.getField("id").asMatch("[a-z][a-z0-9-]{0,63}"),
            node.getField("version").asVersion(),
            node.getField("title").asText(200),
            node.getField("citations").asList().stream().map(item -> item.asText(1000)).toList(),
            node.getField("needs").asList().stream()
                .map(item -> item.asChoice(KINDS))
                .distinct()
                .toList());
    if (!ruleIds.add(rule.id())) {
      throw node.getField("id").createError("duplicate rule id " + rule.id());
    }
    if (ruleIds.size() > MAX_RULE_COUNT) {
      throw node.createError("bundle exceeds " + MAX_RULE_COUNT + " rules");
    }
    List<CompiledRule.Finding> findings = parseFindings(node.getField("findings").asList());
    List<Map<String, YamlNode>> forEachItems =
        node.getOptionalList("forEach").stream()
            .<Map<String, YamlNode>>map(YamlNode::asMap)
            .toList();
    var logicTerms = new ArrayList<Object>(List.of(format));
    var ruleSets = new ArrayList<ValueSet>();
    var clauses = new ArrayList<CompiledRule.Clause>();
    for (var item : forEachItems.isEmpty() ? List.of(Map.<String, YamlNode>of()) : forEachItems) {
      var scope = new Scope(this, logicTerms, ruleSets);
      item.forEach(scope::addBinding);
      clauses.add(compileClause(node, scope));
    }
    var logic = new CompiledRule.Logic(Set.copyOf(rule.neededKinds()), findings, logicTerms);
    return new CompiledRule(
        rule, node.getField("version").getLine(), logic, ruleSets, findings, clauses);
  }

  private static CompiledRule.Clause compileClause(YamlNode rule, Scope scope) {
    rule.getOptionalMap("let").forEach(scope::addBinding);
    return new CompiledRule.Clause(
        scope.compileCondition(rule.getField("when")),
        rule.getField("findings").asList().stream()
            .flatMap(finding -> finding.findField("when").stream())
            .map(scope::compileFindingCondition)
            .toList(),
        scope.compileEvidence(rule.getField("supporting").asList()),
        scope.compileEvidence(rule.getOptionalList("contradicting")));
  }

  private static List<CompiledRule.Finding> parseFindings(List<YamlNode> nodes) {
    var findings = new ArrayList<CompiledRule.Finding>();
    for (YamlNode node : nodes) {
      node.checkKeys("when", "severity", "summary");
      if (node.findField("when").isEmpty() != (findings.size() == nodes.size() - 1)) {
        throw node.createError("every finding but the last needs 'when', and the last has none");
      }
      findings.add(
          new CompiledRule.Finding(
              node.getField("severity").asChoice(SEVERITIES),
              node.getField("summary").asText(MAX_SUMMARY_LENGTH)));
    }
    return findings;
  }

  private static <E extends Enum<E>> SequencedMap<String, E> indexByName(Collection<E> constants) {
    var constantsByName = new LinkedHashMap<String, E>();
    constants.forEach(value -> constantsByName.put(value.name().toLowerCase(Locale.ROOT), value));
    return constantsByName;
  }
}
