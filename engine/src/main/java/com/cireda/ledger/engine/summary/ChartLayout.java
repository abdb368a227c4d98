package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.summary.Placement.Role;
import com.cireda.ledger.model.Fact;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assigns facts to sections, groups and series, as one engine version and its rules do. */
sealed interface ChartLayout permits CodedLayout, LegacyLayout {
  static ChartLayout of(Environment environment) {
    return !environment.isEnabled(EngineFeature.CODED_CHART_LAYOUT)
        ? new LegacyLayout(environment.rules())
        : new CodedLayout(environment.rules(), environment.engineVersion());
  }

  /** Returns null if no chart from {@code asOf} on can show {@code fact}. */
  @Nullable Placement placeFact(Fact fact, long asOf);

  /** Lists the types of the unread records that may belong in {@code section}. */
  List<Fact.Type> listPossibleTypes(ChartSection section);

  /**
   * The facts with one {@code group} are about one drug, allergen, condition or test. Those with
   * one {@code code} may be, since their texts can be synonyms.
   */
  record GroupKey(long code, long group) {
    /** {@code names} is empty if {@code code} identifies the subject. */
    static GroupKey of(String code, String names) {
      long codeHash = ChartKeys.hashKey(code);
      return new GroupKey(codeHash, names.isEmpty() ? codeHash : ChartKeys.hashKey(code + names));
    }
  }

  GroupKey createGroupKey(Fact fact, ChartSection section);

  /** Within a group, a fact hides only older ones with its key. */
  long hashSeries(Fact fact, Role role, boolean isFuture);

  /** Orders simultaneous facts before the hashes of their records do. */
  long computePosition(Fact fact);
}
