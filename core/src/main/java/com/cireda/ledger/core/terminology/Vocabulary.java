package com.cireda.ledger.core.terminology;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The code tables in force over a span of system time. */
public record Vocabulary(Terminology terminology, Map<String, LocalCodes> localCodesBySource) {
  public static final Vocabulary EMPTY = new Vocabulary(Terminology.EMPTY, Map.of());

  /**
   * Returns what a code that the source sent stands for, which may be {@link LocalCodes#IGNORED}.
   */
  public Code translateCode(String sourceId, String system, String code) {
    Code target = findTarget(sourceId, system, code);
    return target != null ? target : Code.normalize(system, code);
  }

  public boolean hasMapping(String sourceId, String system, String code) {
    return findTarget(sourceId, system, code) != null;
  }

  private @Nullable Code findTarget(String sourceId, String system, String code) {
    LocalCodes localCodes = localCodesBySource.get(sourceId);
    return localCodes == null ? null : localCodes.findTarget(system, code);
  }
}
