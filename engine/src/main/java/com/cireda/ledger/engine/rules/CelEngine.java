package com.cireda.ledger.engine.rules;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelIssue;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.CelValidationResult;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelType;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.parser.CelParser;
import dev.cel.parser.CelParserFactory;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeFactory;
import dev.cel.runtime.CelStandardFunctions;
import dev.cel.runtime.Program;
import java.util.List;
import java.util.Map;

/**
 * Parses, checks and plans CEL. Macros are disabled, so an expression has no loops and each of its
 * nodes runs at most once.
 */
final class CelEngine {
  private static final CelOptions OPTIONS =
      CelOptions.current()
          .maxExpressionCodePointSize(4000)
          .maxParseRecursionDepth(64)
          .maxRegexProgramSize(100)
          .enableHeterogeneousNumericComparisons(true)
          .build();
  private static final CelParser PARSER =
      CelParserFactory.standardCelParserBuilder().setOptions(OPTIONS).build();
  private static final CelRuntime RUNTIME =
      CelRuntimeFactory.plannerRuntimeBuilder()
          .setOptions(OPTIONS)
          .setStandardFunctions(
              CelStandardFunctions.newBuilder()
                  .excludeFunctions(CelStandardFunctions.StandardFunction.MATCHES)
                  .build())
          .addFunctionBindings(BoundedMatches.createBindings(OPTIONS))
          .addFunctionBindings(RuleFunctions.getBindings())
          .build();

  private CelEngine() {}

  static CelAbstractSyntaxTree parseExpression(YamlNode source) {
    return getAst(PARSER.parse(source.asString()), source);
  }

  static List<CelExpr> listNodes(CelAbstractSyntaxTree ast) {
    return CelNavigableAst.fromAst(ast).getRoot().allNodes().map(CelNavigableExpr::expr).toList();
  }

  static CelAbstractSyntaxTree checkTypes(
      CelAbstractSyntaxTree parsed, Map<String, CelType> variables, YamlNode source) {
    var builder =
        CelCompilerFactory.standardCelCompilerBuilder()
            .setOptions(OPTIONS)
            .addFunctionDeclarations(RuleFunctions.getDeclarations());
    variables.forEach(builder::addVar);
    return getAst(builder.build().check(parsed), source);
  }

  static Program createProgram(CelAbstractSyntaxTree checked, YamlNode source) {
    try {
      return RUNTIME.createProgram(checked);
    } catch (CelEvaluationException e) {
      throw source.createError(String.valueOf(e.getMessage()));
    }
  }

  private static CelAbstractSyntaxTree getAst(CelValidationResult result, YamlNode source) {
    try {
      return result.getAst();
    } catch (CelValidationException e) {
      CelIssue issue = e.getErrors().getFirst();
      throw source.createError(issue.getMessage());
    }
  }
}
