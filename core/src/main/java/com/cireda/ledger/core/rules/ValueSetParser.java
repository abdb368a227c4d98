package com.cireda.ledger.core.rules;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeSet;

/** Reads a bundle's {@code systems} and {@code valueSets}. */
final class ValueSetParser {
  private static final int MAX_SET_COUNT = 500;
  private static final int MAX_PATTERN_COUNT = 200_000;
  private static final int MAX_UNIT_COUNT = 32;

  private final SequencedMap<String, String> systems = new LinkedHashMap<>();
  private final SequencedMap<String, ValueSet> valueSets = new LinkedHashMap<>();
  private int patternCount;

  private ValueSetParser() {}

  static SequencedMap<String, ValueSet> parseValueSets(YamlNode bundle) {
    var parser = new ValueSetParser();
    bundle
        .getOptionalMap("systems")
        .forEach((name, uri) -> parser.systems.put(name, uri.asText(256)));
    bundle.getOptionalMap("valueSets").forEach(parser::addValueSet);
    parser.valueSets.put(
        ValueSet.DRUGS_AND_ALLERGIES,
        new ValueSet(ValueSet.DRUGS_AND_ALLERGIES_INDEX, new TreeSet<>(), List.of()));
    return parser.valueSets;
  }

  private void addValueSet(String name, YamlNode node) {
    Scope.checkName(name, node);
    node.checkKeys("include", "codes", "units");
    var patterns = new TreeSet<ValueSet.Pattern>();
    // Only earlier sets can be included, which excludes cycles.
    for (YamlNode include : node.getOptionalList("include")) {
      patterns.addAll(countPatterns(include.asChoice(valueSets), include).patterns());
    }
    node.getOptionalMap("codes")
        .forEach((system, codes) ->
            codes.asList().forEach(code -> patterns.add(parsePattern(system, code))));
    if (patterns.isEmpty()) {
      throw node.createError("a value set needs 'codes' or 'include'");
    }
    if (valueSets.size() == MAX_SET_COUNT) {
      throw node.createError("bundle exceeds " + MAX_SET_COUNT + " value sets");
    }
    var valueSet = new ValueSet(valueSets.size() + 1, patterns, parseUnits(node));
    valueSets.put(name, countPatterns(valueSet, node));
  }

  private ValueSet countPatterns(ValueSet valueSet, YamlNode node) {
    patternCount += valueSet.patterns().size();
    if (patternCount > MAX_PATTERN_COUNT) {
      throw node.createError("value sets and includes exceed " + MAX_PATTERN_COUNT + " codes");
    }
    return valueSet;
  }

  private ValueSet.Pattern parsePattern(String systemName, YamlNode node) {
    String system = systems.get(systemName);
    if (system == null) {
      throw node.createError("unknown system; expected one of " + systems.keySet());
    }
    // No whitespace, so that a missing comma between two codes is an error.
    String code = ValueSet.normalizeCode(node.asMatch("[^\\s*.][^\\s*]{0,63}\\*?"));
    return new ValueSet.Pattern(system, code.replace("*", ""), code.endsWith("*"));
  }

  private static List<ValueSet.Unit> parseUnits(YamlNode valueSet) {
    var units = new ArrayList<ValueSet.Unit>();
    for (YamlNode node : valueSet.getOptionalList("units")) {
      node.checkKeys("names", "factor", "offset");
      double factor = node.findField("factor").map(YamlNode::asDecimal).orElse(1.0);
      double offset = node.findField("offset").map(YamlNode::asDecimal).orElse(0.0);
      if (factor <= 0) {
        throw node.createError("factor must be positive, found " + factor);
      }
      for (YamlNode name : node.getField("names").asList()) {
        units.add(new ValueSet.Unit(name.asString(), factor, offset));
      }
      if (units.size() > MAX_UNIT_COUNT) {
        throw node.createError("value set exceeds " + MAX_UNIT_COUNT + " unit names");
      }
    }
    return List.copyOf(units);
  }
}
