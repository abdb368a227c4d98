package com.cireda.ledger.engine.terminology;

import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.Fact;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An index of one source's code map. Immutable. */
public final class LocalCodes {
  /** The target of a code that no rule needs to read. */
  public static final Code IGNORED = new Code("", "");

  /** {@code domain} is unspecified for a mapping of every type. */
  public record Key(Code code, Fact.Type domain) {
    /** Local codes that differ only in case or punctuation can mean different things. */
    public static Key of(String system, String code, Fact.Type type) {
      return new Key(new Code(Code.normalizeSystem(system), code.strip()), getDomain(type));
    }

    public static Key of(CodeMap.Mapping mapping) {
      return of(mapping.getSystem(), mapping.getCode(), mapping.getFactType());
    }

    /** A source may number its tests, drugs, allergens and other concepts separately. */
    private static Fact.Type getDomain(Fact.Type type) {
      return switch (type) {
        case LAB, VITAL -> Fact.Type.LAB;
        case MEDICATION_ORDER, MEDICATION_DISPENSE, MEDICATION_STATEMENT ->
            Fact.Type.MEDICATION_ORDER;
        case CONDITION, CLAIM, PROCEDURE, ENCOUNTER -> Fact.Type.CONDITION;
        case ALLERGY, TYPE_UNSPECIFIED, UNRECOGNIZED -> type;
      };
    }
  }

  private final CodeMap codeMap;
  private final Map<Key, Code> targets = new HashMap<>();

  /**
   * Indexes {@code codeMap}.
   *
   * @throws IllegalArgumentException if it maps one code to two targets
   */
  public LocalCodes(CodeMap codeMap) {
    this.codeMap = codeMap;
    for (CodeMap.Mapping mapping : codeMap.getMappingsList()) {
      Code target = Code.normalize(mapping.getTargetSystem(), mapping.getTargetCode());
      Code other = targets.put(Key.of(mapping), target);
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
        .allMatch(mapping -> findTarget(Key.of(mapping)) != null);
  }

  @Nullable Code findTarget(Key key) {
    Code target = targets.get(key);
    return target != null ? target : targets.get(new Key(key.code(), Fact.Type.TYPE_UNSPECIFIED));
  }
}
