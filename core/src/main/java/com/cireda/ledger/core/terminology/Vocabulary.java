package com.cireda.ledger.core.terminology;

import java.util.Map;

/** The code tables in force over a span of system time. */
public record Vocabulary(Terminology terminology, Map<String, LocalCodes> localCodesBySource) {
  public static final Vocabulary EMPTY = new Vocabulary(Terminology.EMPTY, Map.of());

  /**
   * Returns what a code that the source sent stands for, which may be {@link LocalCodes#IGNORED}.
   */
  public Code translateCode(String sourceId, String system, String code) {
    LocalCodes localCodes = localCodesBySource.get(sourceId);
    Code target = localCodes == null ? null : localCodes.findTarget(system, code);
    return target != null ? target : Code.normalize(system, code);
  }
}
