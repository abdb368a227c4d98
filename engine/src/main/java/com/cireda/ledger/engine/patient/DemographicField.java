package com.cireda.ledger.engine.patient;

import com.cireda.ledger.engine.patient.DemographicMatch.Agreement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.DemographicsOrBuilder;

/** A field that describes a person. */
public enum DemographicField {
  NAME,
  BIRTH_DATE,
  SEX;

  public String getValue(DemographicsOrBuilder demographics) {
    return switch (this) {
      case NAME -> demographics.getName();
      case BIRTH_DATE -> demographics.getBirthDate();
      case SEX -> demographics.getSex();
    };
  }

  public void setValue(Demographics.Builder demographics, String value) {
    switch (this) {
      case NAME -> demographics.setName(value);
      case BIRTH_DATE -> demographics.setBirthDate(value);
      case SEX -> demographics.setSex(value);
    }
  }

  /** A part of a name never replaces the whole, nor a year or month a date within it. */
  public void refineValue(Demographics.Builder demographics, String value) {
    boolean isPart =
        switch (this) {
          case NAME -> (" " + demographics.getName() + " ").contains(" " + value + " ");
          case BIRTH_DATE -> demographics.getBirthDate().startsWith(value);
          case SEX -> false;
        };
    if (!isPart) {
      setValue(demographics, value);
    }
  }

  public Agreement compareValues(DemographicsOrBuilder first, DemographicsOrBuilder second) {
    return switch (this) {
      case NAME -> DemographicMatch.compareNames(getValue(first), getValue(second));
      case BIRTH_DATE -> DemographicMatch.compareDates(getValue(first), getValue(second));
      case SEX -> DemographicMatch.compareSexes(getValue(first), getValue(second));
    };
  }

  public boolean hasEqualValues(DemographicsOrBuilder first, DemographicsOrBuilder second) {
    return getValue(first).equals(getValue(second));
  }

  public boolean isStated(DemographicsOrBuilder demographics) {
    return compareValues(demographics, demographics) != Agreement.UNKNOWN;
  }
}
