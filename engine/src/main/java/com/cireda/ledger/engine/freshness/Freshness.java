package com.cireda.ledger.engine.freshness;

import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Source;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The sources that cover one member, judged at one system time. It is computed on reading, so a
 * silent source flags every member without a write.
 *
 * @param sources in order of source id
 * @param behindKindBits by kind number: kinds with a source that is behind, or with no source
 */
public record Freshness(List<Source> sources, long systemTime, int behindKindBits) {
  private static final Set<Source.Kind> KINDS = EnumSet.range(Source.Kind.LAB, Source.Kind.HOME);
  private static final int ALL_KIND_BITS = KINDS.stream().mapToInt(Freshness::getBit).sum();

  public static Freshness of(
      Environment environment, List<Identifier> identifiers, long systemTime) {
    var sources = new ArrayList<Source>(environment.sources().size());
    int coveredBits = 0;
    int behindBits = 0;
    for (Source source : environment.sources().values()) {
      if (source.getScope() == Source.Scope.ALL || isLinked(source, identifiers)) {
        sources.add(source);
        coveredBits |= getBit(source.getKind());
        behindBits |= isBehind(source, systemTime) ? getBit(source.getKind()) : 0;
      }
    }
    return new Freshness(sources, systemTime, behindBits | (ALL_KIND_BITS & ~coveredBits));
  }

  public static boolean isBehind(Source source, long systemTime) {
    return !source.hasWatermark() || systemTime > getStaleAt(source);
  }

  public boolean isBehind(Source.Kind kind) {
    return (behindKindBits & getBit(kind)) != 0;
  }

  /** Returns the time after which a source that has a watermark is behind. */
  public static long getStaleAt(Source source) {
    return source.getWatermark() + source.getMaxLagMicros();
  }

  public Set<Source.Kind> getBehindKinds() {
    var kinds = EnumSet.noneOf(Source.Kind.class);
    for (Source.Kind kind : KINDS) {
      if (isBehind(kind)) {
        kinds.add(kind);
      }
    }
    return kinds;
  }

  public List<Source> listSources(List<Source.Kind> kinds) {
    return sources.stream().filter(source -> kinds.contains(source.getKind())).toList();
  }

  private static boolean isLinked(Source source, List<Identifier> identifiers) {
    for (Identifier identifier : identifiers) {
      if (identifier.getSourceId().equals(source.getSourceId())) {
        return true;
      }
    }
    return false;
  }

  private static int getBit(Source.Kind kind) {
    return 1 << kind.getNumber();
  }
}
