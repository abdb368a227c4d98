package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.model.ArchiveProgress;

/** Orders the progress that several writers of an archive can log at once. */
public final class ArchiveProgresses {
  private ArchiveProgresses() {}

  /** Returns {@code next}, unless its writer did not know of the damage in {@code stored}. */
  public static ArchiveProgress selectCurrent(ArchiveProgress stored, ArchiveProgress next) {
    return next.getHistoryId().equals(stored.getHistoryId())
            && next.getDamageIndex() < stored.getDamageIndex()
        ? stored
        : next;
  }
}
