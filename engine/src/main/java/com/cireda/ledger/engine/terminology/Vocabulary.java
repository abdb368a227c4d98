package com.cireda.ledger.engine.terminology;

import com.cireda.ledger.model.Fact;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The code tables in force over a span of system time. */
public record Vocabulary(Terminology terminology, Map<String, LocalCodes> localCodesBySource) {
  public static final Vocabulary EMPTY = new Vocabulary(Terminology.EMPTY, Map.of());

  /** Returns what a code of {@code fact} stands for, which may be {@link LocalCodes#IGNORED}. */
  public Code translateCode(Fact fact, String system, String code) {
    Code target = findTarget(fact, system, code);
    return target != null ? target : Code.normalize(system, code);
  }

  public boolean hasMapping(Fact fact, String system, String code) {
    return findTarget(fact, system, code) != null;
  }

  /** Returns the source whose codes {@code fact} has. A finding may repeat another's. */
  public static String getCodeSourceId(Fact fact) {
    String sourceId = fact.getOrigin().getCodeSourceId();
    return sourceId.isEmpty() ? fact.getSourceId() : sourceId;
  }

  public @Nullable LocalCodes findLocalCodes(Fact fact) {
    return localCodesBySource.get(getCodeSourceId(fact));
  }

  private @Nullable Code findTarget(Fact fact, String system, String code) {
    LocalCodes localCodes = findLocalCodes(fact);
    return localCodes == null
        ? null
        : localCodes.findTarget(LocalCodes.Key.of(system, code, fact.getType()));
  }
}
