package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.summary.Placement.Role;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Fact;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The charts of engine version 4, which read only a fact's first coding as it was sent. */
record LegacyLayout(RuleBundle rules) implements ChartLayout {
  @Override
  public @Nullable Placement placeFact(Fact fact, long asOf) {
    ChartSection section = Placement.findSectionOfType(fact.getType());
    if (section == ChartSection.CONDITIONS) {
      Code code = Code.normalize(fact.getSystem(), fact.getCode());
      if (CodedLayout.isAllergyStatus(code)) {
        section = ChartSection.ALLERGIES;
      } else if (fact.getType() == Fact.Type.CLAIM && !CodedLayout.isDiagnosis(code)) {
        section = null;
      }
    }
    return section == null ? null : Placement.placeFact(fact, section, asOf, 4);
  }

  @Override
  public List<Fact.Type> listPossibleTypes(ChartSection section) {
    return section.listFactTypes();
  }

  @Override
  public GroupKey createGroupKey(Fact fact, ChartSection section) {
    return GroupKey.of(formatGroupKey(fact, section), "");
  }

  private String formatGroupKey(Fact fact, ChartSection section) {
    String ingredients = ChartKeys.formatIngredients(fact, section, rules);
    if (!ingredients.isEmpty()) {
      return ingredients;
    }
    Code code = Code.normalize(fact.getSystem(), fact.getCode());
    return code.system()
        + '\0'
        + code.code()
        + (Code.isPlaceholder(fact.getCode())
            ? '\0' + fact.getDisplay().toLowerCase(Locale.ROOT)
            : "");
  }

  @Override
  public long hashSeries(Fact fact, Role role, boolean isFuture) {
    long hash = 2L * role.name().hashCode() + (isFuture ? 1 : 0);
    if (role == Role.MEASUREMENT || role == Role.EXPIRED_FILL) {
      return hash;
    }
    var key = new StringBuilder(128).append(hash);
    ChartKeys.appendStatement(key, fact);
    return ChartKeys.hashKey(key.toString());
  }

  @Override
  public long computePosition(Fact fact) {
    return 0;
  }
}
