package com.cireda.ledger.engine.rules;

import dev.cel.common.types.CelType;
import dev.cel.common.types.SimpleType;

/** What a name in an expression refers to. */
sealed interface Variable {
  CelType getType();

  Object resolveValue(EvaluationContext context);

  record Codes(ValueSet valueSet) implements Variable {
    @Override
    public CelType getType() {
      return RuleFunctions.CODES;
    }

    @Override
    public Object resolveValue(EvaluationContext context) {
      return context.getFacts(valueSet);
    }
  }

  /** A {@code let} or {@code forEach} entry, evaluated on first use and at most once. */
  record Binding(int index, Expression expression) implements Variable {
    @Override
    public CelType getType() {
      return expression.type();
    }

    @Override
    public Object resolveValue(EvaluationContext context) {
      return context.getValue(this);
    }
  }

  record Age() implements Variable {
    @Override
    public CelType getType() {
      return SimpleType.INT;
    }

    @Override
    public Object resolveValue(EvaluationContext context) {
      return context.getAge();
    }
  }

  /** True, or unknown while a needed source kind is behind. */
  record Fresh() implements Variable {
    @Override
    public CelType getType() {
      return SimpleType.BOOL;
    }

    @Override
    public Object resolveValue(EvaluationContext context) {
      return context.isBehind() ? Truth.SOURCE_BEHIND : true;
    }
  }
}
