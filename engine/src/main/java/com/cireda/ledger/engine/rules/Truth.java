package com.cireda.ledger.engine.rules;

import dev.cel.runtime.CelUnknownSet;
import java.util.stream.IntStream;

/** Three-valued results as CEL values. CEL merges unknowns, so a result keeps their causes. */
final class Truth {
  private static final long SOURCE_BEHIND_ID = 1;
  private static final long INDETERMINATE_ID = 2;
  private static final int FIRST_CANDIDATE_LIST_ID = 3;

  /** The result rests on absence while a needed source kind is behind. */
  static final CelUnknownSet SOURCE_BEHIND = CelUnknownSet.create(SOURCE_BEHIND_ID);

  /** The result rests on a value that cannot be compared. */
  static final CelUnknownSet INDETERMINATE = CelUnknownSet.create(INDETERMINATE_ID);

  private Truth() {}

  /** Returns an unknown that rests on the context's candidate list with {@code listIndex}. */
  static CelUnknownSet ofCandidateList(int listIndex) {
    return CelUnknownSet.create((long) FIRST_CANDIDATE_LIST_ID + listIndex);
  }

  static IntStream listCandidateListIndexes(CelUnknownSet unknown) {
    return unknown.unknownExprIds().stream()
        .mapToInt(id -> id.intValue() - FIRST_CANDIDATE_LIST_ID)
        .filter(index -> index >= 0);
  }

  static boolean isIndeterminate(CelUnknownSet unknown) {
    return !unknown.unknownExprIds().equals(SOURCE_BEHIND.unknownExprIds());
  }
}
