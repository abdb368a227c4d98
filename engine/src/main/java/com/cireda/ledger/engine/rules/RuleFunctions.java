package com.cireda.ledger.engine.rules;

import static dev.cel.common.types.SimpleType.BOOL;
import static dev.cel.common.types.SimpleType.DOUBLE;
import static dev.cel.common.types.SimpleType.INT;
import static dev.cel.common.types.SimpleType.STRING;

import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.CelType;
import dev.cel.common.types.OpaqueType;
import dev.cel.runtime.CelFunctionBinding;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The functions that rules call. docs/rule-bundles.md describes each one. */
@SuppressWarnings("Immutable") // Every bound function is a static method or a stateless lambda.
final class RuleFunctions {
  /** Facts of any type, negated or not. A selector must turn them into {@link #FACTS}. */
  static final CelType CODES = OpaqueType.create("Codes");

  static final CelType FACTS = OpaqueType.create("Facts");

  /** The functions whose results depend on whether a needed source is behind. */
  static final Set<String> FRESHNESS_DEPENDENT = Set.of("exists", "hasCoverageBelow");

  /** Functions whose result is empty, or false, for a receiver without facts and candidates. */
  static final Set<String> EMPTINESS_PRESERVING =
      Set.of(
          "ofType",
          "taking",
          "takingByAnyRoute",
          "diagnoses",
          "allergies",
          "results",
          "events",
          "within",
          "overlapping",
          "exceptOpenOlderThan",
          "active",
          "latest",
          "lastEndedWithin",
          "exists",
          "hasCoverageBelow");

  private record Definition(CelFunctionDecl declaration, CelFunctionBinding binding) {}

  /** The CEL type and Java class of an argument. */
  private record Parameter<T>(CelType type, Class<T> javaClass) {}

  private static final Parameter<Long> INT_ARG = new Parameter<>(INT, Long.class);
  private static final Parameter<Double> DOUBLE_ARG = new Parameter<>(DOUBLE, Double.class);
  private static final Parameter<String> STRING_ARG = new Parameter<>(STRING, String.class);
  private static final Parameter<FactList> CODES_ARG = new Parameter<>(CODES, FactList.class);
  private static final Parameter<FactList> FACTS_ARG = new Parameter<>(FACTS, FactList.class);

  private static final List<Definition> DEFINITIONS =
      List.of(
          defineFunction(CODES, "sharingCode", CODES, FACTS_ARG, SharedCodes::selectSharingCode),
          defineFunction(CODES, "excluding", CODES, CODES_ARG, FactList::except),
          defineFunction(CODES, "ofType", FACTS, STRING_ARG, Selectors::selectType),
          defineFunction(
              CODES,
              "taking",
              FACTS,
              INT_ARG,
              (codes, grace) -> Selectors.selectTaking(codes, grace, 0)),
          defineFunction(CODES, "takingDaysAgo", INT_ARG, INT_ARG, Selectors::selectTaking),
          defineFunction(
              CODES, "takingByAnyRoute", FACTS, INT_ARG, Selectors::selectTakingByAnyRoute),
          defineFunction(CODES, "diagnoses", FACTS, Selectors::selectDiagnoses),
          defineFunction(CODES, "allergies", FACTS, Selectors::selectAllergies),
          defineFunction(CODES, "results", FACTS, Selectors::selectResults),
          defineFunction(CODES, "events", FACTS, Selectors::selectEvents),
          defineFunction(CODES, "negated", FACTS, Selectors::selectNegated),
          defineFunction(CODES, "negatedMedications", FACTS, Selectors::selectNegatedMedications),
          defineFunction(FACTS, "within", FACTS, INT_ARG, TimeFilters::selectWithin),
          defineFunction(FACTS, "overlapping", FACTS, INT_ARG, TimeFilters::selectOverlapping),
          defineFunction(
              FACTS, "exceptOpenOlderThan", FACTS, INT_ARG, TimeFilters::removeOpenOlderThan),
          defineFunction(FACTS, "active", FACTS, TimeFilters::selectActive),
          defineFunction(FACTS, "latest", FACTS, TimeFilters::selectLatest),
          defineFunction(FACTS, "hoursBefore", FACTS_ARG, INT_ARG, TimeFilters::selectHoursBefore),
          defineFunction(FACTS, "since", FACTS, FACTS_ARG, TimeFilters::selectSince),
          defineFunction(
              FACTS, "lastEndedWithin", FACTS, INT_ARG, TimeFilters::selectLastEndedWithin),
          defineFunction(FACTS, "afterEndOf", FACTS, FACTS_ARG, TimeFilters::selectAfterEndOf),
          defineComparison("below", (value, threshold) -> value < threshold),
          defineComparison("atMost", (value, threshold) -> value <= threshold),
          defineComparison("above", (value, threshold) -> value > threshold),
          defineComparison("atLeast", (value, threshold) -> value >= threshold),
          defineFunction(FACTS, "highest", FACTS, ValueFilters::selectHighest),
          defineFunction(FACTS, "lowerThan", FACTS_ARG, DOUBLE_ARG, ValueFilters::selectLowerThan),
          defineFunction(
              FACTS,
              "withQualifier",
              FACTS,
              STRING_ARG,
              (list, qualifier) ->
                  list.filter(fact -> fact.isArchive() || fact.hasQualifier(qualifier))),
          defineFunction(FACTS, "except", FACTS, FACTS_ARG, FactList::except),
          defineFunction(FACTS, "union", FACTS, FACTS_ARG, FactList::union),
          defineFunction(FACTS, "isEmpty", BOOL, FactList::evaluateEmptiness),
          defineFunction(FACTS, "exists", BOOL, FactList::exists),
          defineFunction(FACTS, "hasCoverageBelow", BOOL, INT_ARG, Coverage::isBelow));

  private interface TernaryFunction<A, B> {
    FactList apply(FactList receiver, A first, B second);
  }

  private interface Comparison {
    boolean test(double value, double threshold);
  }

  private RuleFunctions() {}

  static List<CelFunctionDecl> getDeclarations() {
    return DEFINITIONS.stream().map(Definition::declaration).toList();
  }

  static List<CelFunctionBinding> getBindings() {
    return DEFINITIONS.stream().map(Definition::binding).toList();
  }

  private static Definition defineComparison(String name, Comparison comparison) {
    return defineFunction(
        FACTS,
        name,
        FACTS,
        DOUBLE_ARG,
        (list, threshold) ->
            ValueFilters.selectMatching(list, value -> comparison.test(value, threshold)));
  }

  private static Definition defineFunction(
      CelType receiver, String name, CelType result, Function<FactList, Object> function) {
    return new Definition(
        declareFunction(name, result, receiver),
        CelFunctionBinding.from(name, FactList.class, function::apply));
  }

  private static <A> Definition defineFunction(
      CelType receiver,
      String name,
      CelType result,
      Parameter<A> parameter,
      BiFunction<FactList, A, Object> function) {
    return new Definition(
        declareFunction(name, result, receiver, parameter.type),
        CelFunctionBinding.from(name, FactList.class, parameter.javaClass, function::apply));
  }

  private static <A, B> Definition defineFunction(
      CelType receiver,
      String name,
      Parameter<A> first,
      Parameter<B> second,
      TernaryFunction<A, B> function) {
    return new Definition(
        declareFunction(name, FACTS, receiver, first.type, second.type),
        CelFunctionBinding.from(
            name,
            List.<Class<?>>of(FactList.class, first.javaClass, second.javaClass),
            args ->
                function.apply(
                    (FactList) args[0],
                    first.javaClass.cast(args[1]),
                    second.javaClass.cast(args[2]))));
  }

  private static CelFunctionDecl declareFunction(
      String name, CelType result, CelType... parameters) {
    return CelFunctionDecl.newFunctionDeclaration(
        name, CelOverloadDecl.newMemberOverload(name, result, parameters));
  }
}
