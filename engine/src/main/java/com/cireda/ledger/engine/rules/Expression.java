package com.cireda.ledger.engine.rules;

import dev.cel.common.types.CelKind;
import dev.cel.common.types.CelType;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelVariableResolver;
import dev.cel.runtime.Program;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A planned CEL expression and the variables that it names.
 *
 * @param requiredSet a value set without whose facts the value is empty or, for a condition, false
 */
record Expression(
    Program program,
    CelType type,
    Map<String, Variable> variables,
    @Nullable ValueSet requiredSet) {
  /** Returns a value of {@link #type} or an unknown. An error is recorded in {@code context}. */
  Object evaluate(EvaluationContext context) {
    // Most members have nothing that a given rule is about, and this spares the interpreter.
    if (requiredSet != null
        && type.kind() == CelKind.BOOL
        && !context.isBehind()
        && context.getFormat().usesTerminology()
        && context.getFacts(requiredSet).isCertainlyEmpty()) {
      return false;
    }
    CelVariableResolver resolver =
        name -> {
          Variable variable = variables.get(name);
          return variable == null ? Optional.empty() : Optional.of(variable.resolveValue(context));
        };
    try {
      return program.eval(resolver);
    } catch (CelEvaluationException e) {
      context.recordError();
      return Truth.INDETERMINATE;
    }
  }
}
