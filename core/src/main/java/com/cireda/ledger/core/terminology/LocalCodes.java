package com.cireda.ledger.core.terminology;

import com.cireda.ledger.core.model.CodeMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An index of one source's code map. Immutable. */
public final class LocalCodes {
  /** The target of a code that no rule needs to read. */
  public static final Code IGNORED = new Code("", "");

  private final CodeMap codeMap;
  private final Map<Code, Code> targets = new HashMap<>();

  /**
   * Indexes {@code codeMap}.
   *
   * @throws IllegalArgumentException if it maps one code to two targets
   */
  public LocalCodes(CodeMap codeMap) {
    this.codeMap = codeMap;
    for (CodeMap.Mapping mapping : codeMap.getMappingsList()) {
      Code target = Code.normalize(mapping.getTargetSystem(), mapping.getTargetCode());
      Code other = targets.put(createKey(mapping.getSystem(), mapping.getCode()), target);
      if (other != null && !other.equals(target)) {
        throw new IllegalArgumentException(
            "code '"
                + mapping.getCode()
                + "' of system '"
                + mapping.getSystem()
                + "' has two targets");
      }
    }
  }

  public CodeMap getCodeMap() {
    return codeMap;
  }

  public boolean mapsAllCodesOf(CodeMap other) {
    return other.getMappingsList().stream()
        .allMatch(mapping -> findTarget(mapping.getSystem(), mapping.getCode()) != null);
  }

  @Nullable Code findTarget(String system, String code) {
    return targets.get(createKey(system, code));
  }

  /** Local codes that differ only in case or punctuation can mean different things. */
  private static Code createKey(String system, String code) {
    return new Code(Code.normalizeSystem(system), code.strip());
  }
}
