package com.cireda.ledger.feeds;

import java.util.Optional;
import java.util.regex.Pattern;

/** The qualifiers that rules read. */
public final class Qualifiers {
  public static final String PENDING = "pending";
  public static final String HEMOLYZED = "hemolyzed";
  public static final String TOPICAL = "topical";
  public static final String NON_DRUG = "nonDrug";

  /** The course was stopped or held at its end. */
  public static final String STOPPED = "stopped";

  /** Each coding is another ingredient. */
  public static final String MIXTURE = "mixture";

  /** The result's local time occurs twice, and is stored as the earlier instant. */
  public static final String REPEATED_HOUR = "repeatedHour";

  /** The course may have ended at any time before its end. */
  public static final String INFERRED_END = "inferredEnd";

  /**
   * As {@code gap:START/END}, when the drug is not taken. Alone, it says that there are such times.
   */
  public static final String GAP = "gap";

  /** The procedure, such as hospice care, has not ended. */
  public static final String ONGOING = "ongoing";

  /** The condition ended at an unstated time, for which {@code validTo} is an upper bound. */
  public static final String UNKNOWN_END = "unknownEnd";

  /** The condition is the diagnosis of an encounter, and no entry of a problem list. */
  public static final String ENCOUNTER_DIAGNOSIS = "encounterDiagnosis";

  /** The source states that the diagnosis of an encounter is still active. */
  public static final String ACTIVE = "active";

  /** The stay ended in death. */
  public static final String DIED = "died";

  /** The stay continues after its end, which is that of a billing period. */
  public static final String NOT_DISCHARGED = "notDischarged";

  /** UB-04 and HL7 table 0112, FHIR's discharge dispositions, SNOMED CT and plain words. */
  private static final Pattern DEATH_DISPOSITION =
      Pattern.compile("(?i)20|4[0-2]|exp|371828006|expired|died|deceased");

  /** The names of HL7 table 0112 and of the UB-04 patient status, also in CMS's files. */
  private static final Pattern DISPOSITION_SYSTEM =
      Pattern.compile(
          "(?i)0112$|nubc|\\bUB|2\\.16\\.840\\.1\\.113883\\.(6\\.301\\.5|12\\.112)|dschrg_stus");

  private static final Pattern DEATH_WORD = Pattern.compile("(?i)expir|died|deceased|dea(d|th)");
  private static final Pattern STAY_WORD = Pattern.compile("(?i)still|remain");

  /** HL7 table 0162, SNOMED CT, NCI and plain words. A transdermal drug is systemic. */
  private static final Pattern TOPICAL_ROUTE =
      Pattern.compile(
          "(?i)TP|TOP|6064005|448598008|C38304|C38675|(apply )?(topical(ly)?|cutaneous)( route)?( \\(qualifier value\\))?");

  /** The diagnosis that a visit was admitted with. */
  public static final String ADMITTING = "admitting";

  private Qualifiers() {}

  /** Whether a route's code or text means application to the skin. */
  public static boolean isTopicalRoute(String route) {
    return TOPICAL_ROUTE.matcher(route).matches();
  }

  /**
   * Returns the qualifier of a stay with the discharge disposition or patient status {@code code}.
   */
  public static Optional<String> findDisposition(String code) {
    if (DEATH_DISPOSITION.matcher(code).matches()) {
      return Optional.of(DIED);
    }
    return code.equals("30") ? Optional.of(NOT_DISCHARGED) : Optional.empty();
  }

  /**
   * As {@link #findDisposition(String)}, for a coding whose parts may be empty. Outside the
   * standard systems a number may mean anything, so its {@code text} must confirm it.
   */
  public static Optional<String> findDisposition(String system, String code, String text) {
    boolean needsText =
        code.matches("\\d\\d")
            && !DISPOSITION_SYSTEM.matcher(system).find()
            && !(system.isEmpty() && text.isEmpty());
    return findDisposition(code)
        .filter(qualifier ->
            !needsText || (qualifier.equals(DIED) ? DEATH_WORD : STAY_WORD).matcher(text).find())
        .or(() -> findDisposition(text).filter(_ -> code.isEmpty() || !text.matches("\\d+")));
  }
}
