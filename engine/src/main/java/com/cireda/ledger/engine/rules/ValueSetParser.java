package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.terminology.Code;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Reads a bundle's {@code systems} and {@code valueSets}. */
final class ValueSetParser {
  private static final int MAX_SET_COUNT = 500;
  private static final int MAX_PATTERN_COUNT = 200_000;
  private static final int MAX_UNIT_COUNT = 32;
  private static final int MAX_KEYWORD_COUNT = 5_000;
  private static final String RXCUI_REGEX = "[1-9][0-9]{0,8}";

  /** An entry of {@code ingredients}, which the terminology must confirm. */
  record Ingredient(String name, int rxcui, int line) {}

  private final BundleFormat format;
  private final SequencedMap<String, String> systems = new LinkedHashMap<>();
  private final SequencedMap<String, ValueSet> valueSets = new LinkedHashMap<>();
  private final List<Ingredient> declaredIngredients = new ArrayList<>();
  private final CodeNames codeNames = new CodeNames(new HashMap<>(), new HashMap<>());
  private final List<YamlNode> commonExcludedKeywords;
  private int patternCount;
  private int keywordCount;

  ValueSetParser(YamlNode bundle, BundleFormat format) {
    this.format = format;
    commonExcludedKeywords = bundle.getOptionalList("excludedKeywords");
    bundle.getOptionalMap("systems").forEach((name, uri) -> systems.put(name, uri.asText(256)));
    bundle.getOptionalMap("valueSets").forEach(this::addValueSet);
    valueSets.put(ValueSet.DRUGS_AND_ALLERGIES, ValueSet.ALL_DRUGS_AND_ALLERGIES);
  }

  SequencedMap<String, ValueSet> getValueSets() {
    return valueSets;
  }

  List<Ingredient> getDeclaredIngredients() {
    return declaredIngredients;
  }

  CodeNames getCodeNames() {
    return codeNames;
  }

  private void addValueSet(String name, YamlNode node) {
    Scope.checkName(name, node);
    if (format.usesTerminology()) {
      node.checkKeys(
          "include",
          "codes",
          "units",
          "ingredients",
          "minValue",
          "maxValue",
          "title",
          "keywords",
          "requiredKeywords",
          "excludedKeywords");
    } else {
      node.checkKeys("include", "codes", "units");
    }
    var patterns = new TreeSet<ValueSet.Pattern>();
    // Only earlier sets can be included, which excludes cycles.
    for (YamlNode include : node.getOptionalList("include")) {
      patterns.addAll(countPatterns(include.asChoice(valueSets), include).patterns());
    }
    node.getOptionalMap("codes")
        .forEach((system, codes) ->
            codes.asList().forEach(code -> patterns.add(parsePattern(system, code))));
    node.getOptionalMap("ingredients")
        .forEach((label, rxcui) -> patterns.add(parseIngredient(label, rxcui)));
    if (patterns.isEmpty()) {
      throw node.createError("a value set needs 'codes', 'ingredients' or 'include'");
    }
    if (valueSets.size() == MAX_SET_COUNT) {
      throw node.createError("bundle exceeds " + MAX_SET_COUNT + " value sets");
    }
    // An RxCUI under 'codes' counts as an ingredient too, if the terminology has it as one.
    List<Integer> ingredients =
        patterns.stream()
            .filter(pattern -> pattern.system().equals(Code.RXNORM) && !pattern.isPrefix())
            .map(ValueSet.Pattern::code)
            .filter(code -> code.matches(RXCUI_REGEX))
            .map(Integer::valueOf)
            .toList();
    var valueSet =
        new ValueSet(
            valueSets.size() + 1,
            patterns,
            ingredients,
            parseUnits(node),
            parsePossibleValues(node),
            parseDisplayFilter(node, ingredients));
    node.findField("title")
        .ifPresent(title -> codeNames.setTitles().put(valueSet.index(), title.asText(200)));
    valueSets.put(name, countPatterns(valueSet, node));
  }

  private static Interval parsePossibleValues(YamlNode node) {
    double minValue =
        node.findField("minValue").map(YamlNode::asDecimal).orElse(Double.NEGATIVE_INFINITY);
    double maxValue =
        node.findField("maxValue").map(YamlNode::asDecimal).orElse(Double.POSITIVE_INFINITY);
    if (minValue > maxValue) {
      throw node.createError("minValue " + minValue + " exceeds maxValue " + maxValue);
    }
    return new Interval(minValue, maxValue);
  }

  private ValueSet.DisplayFilter parseDisplayFilter(YamlNode node, List<Integer> ingredients) {
    List<YamlNode> keywords = node.getOptionalList("keywords");
    List<YamlNode> required = node.getOptionalList("requiredKeywords");
    List<YamlNode> excluded = node.getOptionalList("excludedKeywords");
    if (keywords.isEmpty()) {
      if (!required.isEmpty() || !excluded.isEmpty()) {
        throw node.createError("'requiredKeywords' and 'excludedKeywords' need 'keywords'");
      }
      return ValueSet.DisplayFilter.NONE;
    }
    Stream<String> ingredientNames =
        ingredients.stream().map(codeNames.ingredientNames()::get).filter(Objects::nonNull);
    // Words such as "screening" qualify a diagnosis, but do not make a result another test.
    List<YamlNode> common =
        node.findField("units").isPresent() ? List.of() : commonExcludedKeywords;
    var filter =
        new ValueSet.DisplayFilter(
            Keywords.of(Stream.concat(parseKeywords(keywords), ingredientNames)),
            Keywords.of(parseKeywords(required)),
            Keywords.of(Stream.concat(parseKeywords(excluded), parseKeywords(common))));
    keywordCount +=
        Stream.of(filter.keywords(), filter.required(), filter.excluded())
            .mapToInt(list -> list.phrases().size())
            .sum();
    if (keywordCount > MAX_KEYWORD_COUNT) {
      throw node.createError("value sets exceed " + MAX_KEYWORD_COUNT + " keywords");
    }
    return filter;
  }

  private static Stream<String> parseKeywords(List<YamlNode> nodes) {
    return nodes.stream().map(node -> node.asMatch("[\\p{L}0-9][^*]{0,63}\\*?"));
  }

  private ValueSet countPatterns(ValueSet valueSet, YamlNode node) {
    patternCount += valueSet.patterns().size();
    if (patternCount > MAX_PATTERN_COUNT) {
      throw node.createError("value sets and includes exceed " + MAX_PATTERN_COUNT + " codes");
    }
    return valueSet;
  }

  private ValueSet.Pattern parseIngredient(String name, YamlNode node) {
    String rxcui = node.asMatch(RXCUI_REGEX);
    if (!name.isEmpty()) {
      codeNames.ingredientNames().putIfAbsent(Integer.valueOf(rxcui), name);
    }
    declaredIngredients.add(new Ingredient(name, Integer.parseInt(rxcui), node.getLine()));
    return new ValueSet.Pattern(Code.RXNORM, rxcui, false);
  }

  private ValueSet.Pattern parsePattern(String systemName, YamlNode node) {
    String system = systems.get(systemName);
    if (system == null) {
      throw node.createError("unknown system; expected one of " + systems.keySet());
    }
    // No whitespace, so that a missing comma between two codes is an error.
    String text = node.asMatch("[^\\s*.][^\\s*]{0,63}\\*?");
    String stem = text.replace("*", "");
    Code code =
        format.usesTerminology()
            ? Code.normalize(system, stem)
            : new Code(system, ValueSet.normalizeCode(stem));
    return new ValueSet.Pattern(code.system(), code.code(), text.endsWith("*"));
  }

  private List<ValueSet.Unit> parseUnits(YamlNode valueSet) {
    var units = new ArrayList<ValueSet.Unit>();
    for (YamlNode node : valueSet.getOptionalList("units")) {
      node.checkKeys("names", "factor", "offset", "distinctive");
      double factor = node.findField("factor").map(YamlNode::asDecimal).orElse(1.0);
      double offset = node.findField("offset").map(YamlNode::asDecimal).orElse(0.0);
      boolean isDistinctive =
          node.findField("distinctive")
              .map(flag -> Boolean.valueOf(flag.asMatch("true|false")))
              .orElse(false);
      if (factor <= 0) {
        throw node.createError("factor must be positive, found " + factor);
      }
      for (YamlNode item : node.getField("names").asList()) {
        String name =
            format.usesTerminology() ? Units.normalizeName(item.asString()) : item.asString();
        units.add(new ValueSet.Unit(name, factor, offset, isDistinctive));
      }
      if (units.size() > MAX_UNIT_COUNT) {
        throw node.createError("value set exceeds " + MAX_UNIT_COUNT + " unit names");
      }
    }
    return List.copyOf(units);
  }
}
