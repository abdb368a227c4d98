package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelType;
import dev.cel.common.types.SimpleType;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions of one clause against the value sets and the clause's bindings. */
final class Scope {
  private static final int MAX_BINDING_COUNT = 24;
  private static final int MAX_EXPRESSION_NODE_COUNT = 150;
  private static final Map<String, Variable> PREDEFINED =
      Map.of("age", new Variable.Age(), "fresh", new Variable.Fresh());
  private static final Set<String> RESERVED_NAMES =
      Set.of(
          "true",
          "false",
          "null",
          "in",
          "bool",
          "bytes",
          "double",
          "dyn",
          "int",
          "list",
          "map",
          "null_type",
          "string",
          "type",
          "uint",
          ValueSet.DRUGS_AND_ALLERGIES);

  /** Strings and lists are excluded, because a chain of bindings could double them repeatedly. */
  private static final List<CelType> BINDING_TYPES =
      List.of(
          RuleFunctions.CODES,
          RuleFunctions.FACTS,
          SimpleType.BOOL,
          SimpleType.INT,
          SimpleType.DOUBLE);

  private final BundleCompiler compiler;
  private final List<Object> logicTerms;
  private final List<ValueSet> ruleSets;
  private final Map<String, BitSet> sourceSetsByName = new HashMap<>();
  private final Map<String, Variable> bindings = new HashMap<>();
  private final HorizonAnalysis horizons;

  /**
   * Appends the compiled expressions to {@code logicTerms}, and their value sets to {@code
   * ruleSets}.
   */
  Scope(BundleCompiler compiler, List<Object> logicTerms, List<ValueSet> ruleSets) {
    this.ruleSets = ruleSets;
    this.compiler = compiler;
    this.logicTerms = logicTerms;
    horizons = new HorizonAnalysis(compiler::addRead);
  }

  static void checkName(String name, YamlNode node) {
    if (!name.matches("[a-zA-Z][a-zA-Z0-9_]{0,63}")) {
      throw node.createError("a name has 1 to 64 letters, digits and underscores, a letter first");
    }
    if (PREDEFINED.containsKey(name) || RESERVED_NAMES.contains(name)) {
      throw node.createError("the name is reserved");
    }
  }

  void addBinding(String name, YamlNode source) {
    checkName(name, source);
    if (bindings.containsKey(name) || compiler.hasValueSet(name)) {
      throw source.createError("the name is already defined");
    }
    if (bindings.size() == MAX_BINDING_COUNT) {
      throw source.createError("rule exceeds " + MAX_BINDING_COUNT + " bindings");
    }
    Expression expression = compileExpression(name, source, BINDING_TYPES, false);
    bindings.put(name, new Variable.Binding(compiler.allocateBindingIndex(), expression));
  }

  Expression compileCondition(YamlNode source) {
    return compileExpression("when", source, List.of(SimpleType.BOOL), true);
  }

  Expression compileFindingCondition(YamlNode source) {
    return compileExpression("finding", source, List.of(SimpleType.BOOL), false);
  }

  List<Expression> compileEvidence(List<YamlNode> sources) {
    return sources.stream()
        .map(
            source -> compileExpression(source.path(), source, List.of(RuleFunctions.FACTS), false))
        .toList();
  }

  private Expression compileExpression(
      String role, YamlNode source, List<CelType> allowedTypes, boolean mayReadFreshness) {
    CelAbstractSyntaxTree parsed = CelEngine.parseExpression(source);
    List<CelExpr> nodes = CelEngine.listNodes(parsed);
    if (nodes.size() > MAX_EXPRESSION_NODE_COUNT) {
      throw source.createError("expression exceeds " + MAX_EXPRESSION_NODE_COUNT + " nodes");
    }
    compiler.countNodes(nodes.size(), source);
    logicTerms.add(List.of(role, source.asString()));
    var variables = new TreeMap<String, Variable>();
    for (CelExpr node : nodes) {
      if (!mayReadFreshness && readsFreshness(node)) {
        throw source.createError(
            "exists(), hasCoverageBelow() and fresh are allowed only in a rule's 'when', because"
                + " severity and evidence must not depend on freshness; use isEmpty()");
      }
      if (node.getKind() == CelExpr.ExprKind.Kind.IDENT) {
        variables.computeIfAbsent(node.ident().name(), name -> resolveName(name, source));
      }
      checkTypeName(node, source);
    }
    var types = new TreeMap<String, CelType>();
    variables.forEach((name, variable) -> types.put(name, variable.getType()));
    CelAbstractSyntaxTree checked = CelEngine.checkTypes(parsed, types, source);
    CelType type = checked.getResultType();
    if (!allowedTypes.contains(type)) {
      throw source.createError(
          "expected type "
              + allowedTypes.stream().map(CelType::name).toList()
              + ", found "
              + type.name());
    }
    nodes.forEach(this::recordSelection);
    if (allowedTypes.equals(BINDING_TYPES)) {
      horizons.declareBinding(role, parsed.getExpr());
    } else {
      horizons.analyzeExpression(parsed.getExpr());
    }
    if (type.equals(RuleFunctions.CODES)) {
      sourceSetsByName.put(role, findSourceSets(parsed.getExpr()));
    }
    return new Expression(
        CelEngine.createProgram(checked, source),
        type,
        Map.copyOf(variables),
        findRequiredSet(parsed.getExpr(), variables));
  }

  private void recordSelection(CelExpr node) {
    CelExpr.CelCall call = node.callOrDefault();
    String typeName =
        call.function().equals("ofType") ? call.args().getFirst().constant().stringValue() : "";
    for (Fact.Type type : Selectors.listSelectedTypes(call.function(), typeName)) {
      compiler.getUsage().addSelection(findSourceSets(node), type);
    }
  }

  /** Returns the value sets whose facts the value of {@code node} can hold. */
  private BitSet findSourceSets(CelExpr node) {
    if (node.callOrDefault().target().isPresent()) {
      return findSourceSets(node.call().target().orElseThrow());
    }
    return CelNavigableExpr.fromExpr(node)
        .children()
        .map(child -> findSourceSets(child.expr()))
        .reduce(
            sourceSetsByName.getOrDefault(node.identOrDefault().name(), Classification.NO_SETS),
            Classification::uniteSets);
  }

  /** Follows the first operand of conjunctions, and the receivers of filters, to a value set. */
  private static @Nullable ValueSet findRequiredSet(CelExpr node, Map<String, Variable> variables) {
    CelExpr.CelCall call = node.callOrDefault();
    if (call.function().equals("_&&_")) {
      return findRequiredSet(call.args().getFirst(), variables);
    }
    if (RuleFunctions.EMPTINESS_PRESERVING.contains(call.function())) {
      return findRequiredSet(call.target().orElseThrow(), variables);
    }
    return switch (variables.get(node.identOrDefault().name())) {
      case Variable.Codes codes -> codes.valueSet();
      case Variable.Binding binding -> binding.expression().requiredSet();
      case null, default -> null;
    };
  }

  private Variable resolveName(String name, YamlNode source) {
    Variable variable = PREDEFINED.containsKey(name) ? PREDEFINED.get(name) : bindings.get(name);
    if (variable != null) {
      return variable;
    }
    ValueSet valueSet = compiler.useValueSet(name, source);
    ruleSets.add(valueSet);
    horizons.declareValueSet(name, valueSet);
    sourceSetsByName.computeIfAbsent(name, _ -> new BitSet()).set(valueSet.index());
    return new Variable.Codes(valueSet);
  }

  private static boolean readsFreshness(CelExpr node) {
    return node.identOrDefault().name().equals("fresh")
        || RuleFunctions.FRESHNESS_DEPENDENT.contains(node.callOrDefault().function());
  }

  private static void checkTypeName(CelExpr node, YamlNode source) {
    if (node.callOrDefault().function().equals("ofType") && node.call().args().size() == 1) {
      CelConstant argument = node.call().args().getFirst().constantOrDefault();
      if (argument.getKind() != CelConstant.Kind.STRING_VALUE
          || !Selectors.isTypeName(argument.stringValue())) {
        throw source.createError("ofType() needs an observation type as a literal, such as 'lab'");
      }
    }
  }
}
