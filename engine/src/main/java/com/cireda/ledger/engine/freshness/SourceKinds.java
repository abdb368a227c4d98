package com.cireda.ledger.engine.freshness;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Source;
import java.util.List;

/** What the sources of each kind send. */
public final class SourceKinds {
  private SourceKinds() {}

  /** An empty list means any type. */
  public static List<Fact.Type> listUsualTypes(Source.Kind kind) {
    return switch (kind) {
      case LAB -> List.of(Fact.Type.LAB);
      case PHARMACY -> List.of(Fact.Type.MEDICATION_DISPENSE, Fact.Type.ALLERGY);
      default -> List.of();
    };
  }
}
