package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.model.Member;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares the versions of a member. */
public final class MemberVersions {
  private MemberVersions() {}

  /**
   * Returns whether the versions differ in nothing but the probable patients, the plain name and
   * the statements and disputes about the date of death, which the ledger maintains.
   */
  public static boolean haveSameContent(@Nullable Member first, @Nullable Member second) {
    if (first == null || second == null) {
      return Objects.equals(first, second);
    }
    return first.toBuilder()
        .clearProbablePatients()
        .clearDeathStatements()
        .clearDeathDisputes()
        .clearPlainName()
        .build()
        .equals(
            second.toBuilder()
                .clearProbablePatients()
                .clearDeathStatements()
                .clearDeathDisputes()
                .clearPlainName()
                .build());
  }
}
