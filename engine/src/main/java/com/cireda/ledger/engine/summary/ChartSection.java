package com.cireda.ledger.engine.summary;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Source;
import java.util.List;

/** The parts of a package's chart, in their order on the wire. */
public enum ChartSection {
  MEDICATIONS,
  ALLERGIES,
  CONDITIONS,
  RESULTS,
  VITALS;

  /** Lists the source kinds that must be current for the absence of an item to be known. */
  public List<Source.Kind> listNeededKinds() {
    return switch (this) {
      case MEDICATIONS -> List.of(Source.Kind.PHARMACY, Source.Kind.CLINIC);
      case ALLERGIES -> List.of(Source.Kind.CLINIC);
      case CONDITIONS -> List.of(Source.Kind.CLINIC, Source.Kind.CLAIMS);
      case RESULTS -> List.of(Source.Kind.LAB);
      case VITALS -> List.of(Source.Kind.CLINIC, Source.Kind.HOME);
    };
  }

  public List<Fact.Type> listFactTypes() {
    return switch (this) {
      case MEDICATIONS ->
          List.of(
              Fact.Type.MEDICATION_ORDER,
              Fact.Type.MEDICATION_DISPENSE,
              Fact.Type.MEDICATION_STATEMENT);
      case ALLERGIES -> List.of(Fact.Type.ALLERGY);
      case CONDITIONS -> List.of(Fact.Type.CONDITION, Fact.Type.CLAIM);
      case RESULTS -> List.of(Fact.Type.LAB);
      case VITALS -> List.of(Fact.Type.VITAL);
    };
  }
}
