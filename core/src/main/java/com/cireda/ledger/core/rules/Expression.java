package com.cireda.ledger.core.rules;

import dev.cel.common.types.CelType;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelVariableResolver;
import dev.cel.runtime.Program;
import java.util.Map;
import java.util.Optional;

/** A planned CEL expression and the variables that it names. */
record Expression(Program program, CelType type, Map<String, Variable> variables) {
  /** Returns a value of {@link #type} or an unknown. An error is recorded in {@code context}. */
  Object evaluate(EvaluationContext context) {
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
