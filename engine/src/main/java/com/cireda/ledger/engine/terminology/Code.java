package com.cireda.ledger.engine.terminology;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * A code in its canonical spelling. Evaluations depend on the spellings that {@link #normalize}
 * accepts, so adding one takes an engine version.
 */
public record Code(String system, String code) {
  public static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  public static final String NDC = "http://hl7.org/fhir/sid/ndc";
  public static final String LOINC = "http://loinc.org";
  public static final String SNOMED = "http://snomed.info/sct";
  public static final String ICD_10 = "http://hl7.org/fhir/sid/icd-10-cm";
  public static final String CPT = "http://www.ama-assn.org/go/cpt";
  public static final String ACT_CODE = "http://terminology.hl7.org/CodeSystem/v3-ActCode";

  /** OIDs, HL7 table 0396 names and alternative URIs. HCPCS includes CPT, and shares its URI. */
  private static final Map<String, String> ALIASES_BY_SYSTEM =
      Map.of(
          RXNORM,
          "2.16.840.1.113883.6.88 RxNorm RXN RxCUI",
          NDC,
          "2.16.840.1.113883.6.69 NDC NDC11",
          LOINC,
          "2.16.840.1.113883.6.1 LOINC LN",
          SNOMED,
          "2.16.840.1.113883.6.96 SNOMED SNOMED-CT SNOMEDCT_US SCT SNM3",
          ICD_10,
          "2.16.840.1.113883.6.90 2.16.840.1.113883.6.3 ICD-10 ICD-10-CM I10 I10C"
              + " hl7.org/fhir/sid/icd-10",
          CPT,
          "2.16.840.1.113883.6.12 2.16.840.1.113883.6.14 2.16.840.1.113883.6.285 CPT CPT4 C4 HCPCS"
              + " HPC cms.gov/Medicare/Coding/HCPCSReleaseCodeSets"
              + " bluebutton.cms.gov/resources/codesystem/hcpcs",
          ACT_CODE,
          "2.16.840.1.113883.5.4 ActCode hl7.org/fhir/v3/ActCode");

  /** A scheme, a version suffix, an encoded character, or punctuation other than a dot. */
  private static final Pattern IGNORED_IN_SYSTEM =
      Pattern.compile(
          "^(urn:cireda:local:|urn:oid:|https?://(www\\.)?)|\\|.*|%[0-9a-f]{2}|[^a-z0-9.]");

  /**
   * Standard codes for vaccines, inpatient and dental procedures, billing and outpatient visits.
   */
  private static final Map<String, Pattern> UNRELATED_SERVICE_CODES_BY_ALIAS =
      indexCodePatterns(
          Map.of(
              ".+",
              "2.16.840.1.113883.12.292 CVX hl7.org/fhir/sid/cvx"
                  + " 2.16.840.1.113883.6.4 ICD-10-PCS I10P cms.gov/Medicare/Coding/ICD10"
                  + " 2.16.840.1.113883.6.13 CDT ada.org/cdt"
                  + " 2.16.840.1.113883.6.301.3 NUBC nubc.org/CodeSystem/RevenueCodes"
                  + " HIPPS cms.gov/Medicare/Medicare-Fee-for-Service-Payment/ProspMedicareFeeSvcPmtGen/HIPPSCodes",
              "[EOPRCN]",
              "HL70004 terminology.hl7.org/CodeSystem/v2-0004",
              "not-applicable",
              "terminology.hl7.org/CodeSystem/data-absent-reason"));

  /** Also ICD-10-PCS, which sources send under the same name. */
  private static final Pattern ICD_10_CODE = Pattern.compile("[A-Z][0-9A-Z]{1,6}|[0-9][0-9A-Z]{6}");

  /** The importer's code for a text, and HL7's null flavors and absent reasons. */
  private static final Set<String> PLACEHOLDER_CODES =
      Set.of("uncoded", "oth", "unk", "ni", "unknown", "other");

  private static final Pattern PLACEHOLDER_RXCUI = Pattern.compile("0+");
  private static final Pattern PLACEHOLDER_NDC = Pattern.compile("[0-]+|[9-]+");
  private static final Pattern SNOMED_CODE = Pattern.compile("[1-9][0-9]{5,17}");
  private static final int MAX_CACHED_SYSTEM_COUNT = 4096;
  private static final Map<String, String> SYSTEMS_BY_ALIAS = indexAliases();
  private static final Map<String, String> SYSTEMS_BY_SPELLING = new ConcurrentHashMap<>();

  public static Code normalize(String system, String code) {
    String uri = normalizeSystem(system);
    String text = code.strip();
    return new Code(
        uri,
        switch (uri) {
          case RXNORM, LOINC, SNOMED -> text;
          case NDC -> DrugKeys.normalizeNdc(text);
          case ICD_10, CPT, ACT_CODE -> text.replace(".", "").toUpperCase(Locale.ROOT);
          default -> text.replace(".", "");
        });
  }

  /** Returns the URI of a standard system in any of its spellings, and any other name unchanged. */
  public static String normalizeSystem(String system) {
    String uri = SYSTEMS_BY_SPELLING.get(system);
    if (uri == null) {
      uri = SYSTEMS_BY_ALIAS.getOrDefault(toAlias(system), system);
      if (SYSTEMS_BY_SPELLING.size() >= MAX_CACHED_SYSTEM_COUNT) {
        SYSTEMS_BY_SPELLING.clear();
      }
      SYSTEMS_BY_SPELLING.put(system, uri);
    }
    return uri;
  }

  /** Returns whether {@code code} names no subject, so that only a display does. */
  public static boolean isPlaceholder(String code) {
    return PLACEHOLDER_CODES.contains(code.toLowerCase(Locale.ROOT));
  }

  /**
   * As {@link #isPlaceholder(String)}, and also true for the digits that fill a required drug code.
   * Engine versions before 5 took those for a drug's code.
   */
  public boolean isPlaceholder() {
    return isPlaceholder(code)
        || (system.equals(RXNORM) && PLACEHOLDER_RXCUI.matcher(code).matches())
        || (system.equals(NDC) && PLACEHOLDER_NDC.matcher(code).matches());
  }

  /** Returns whether the sender stated no system, so that equal codes may be of two tables. */
  public boolean lacksSystem() {
    return toAlias(system).isEmpty();
  }

  public static boolean isStandardSystem(String system) {
    return ALIASES_BY_SYSTEM.containsKey(system);
  }

  /** Returns whether this is a standard code that is neither a diagnosis, a test nor a stay. */
  public boolean isUnrelatedService() {
    Pattern codes = UNRELATED_SERVICE_CODES_BY_ALIAS.get(toAlias(system));
    return codes != null && codes.matcher(code).matches();
  }

  /**
   * Returns whether this cannot be the ICD-10 or SNOMED CT code that it claims to be, as an ICD-9
   * code cannot.
   */
  public boolean isMalformedDiagnosis() {
    return (system.equals(ICD_10) && !ICD_10_CODE.matcher(code).matches())
        || (system.equals(SNOMED) && !SNOMED_CODE.matcher(code).matches());
  }

  /** Returns whether this is a LOINC code with a correct check digit. */
  public boolean isValidLoinc() {
    int hyphenIndex = code.length() - 2;
    if (!system.equals(LOINC) || hyphenIndex < 1 || code.charAt(hyphenIndex) != '-') {
      return false;
    }
    int sum = 0;
    for (int index = 0; index < hyphenIndex; index++) {
      int digit = code.charAt(index) - '0';
      if (digit < 0 || digit > 9) {
        return false;
      }
      sum += (hyphenIndex - index) % 2 == 0 ? digit : digit * 2 % 10 + digit / 5;
    }
    return code.charAt(hyphenIndex + 1) - '0' == (10 - sum % 10) % 10;
  }

  private static String toAlias(String system) {
    return IGNORED_IN_SYSTEM.matcher(system.strip().toLowerCase(Locale.ROOT)).replaceAll("");
  }

  private static Map<String, Pattern> indexCodePatterns(Map<String, String> aliasesByRegex) {
    var patterns = new HashMap<String, Pattern>();
    aliasesByRegex.forEach((regex, aliases) -> {
      for (String alias : aliases.split(" ", -1)) {
        patterns.put(toAlias(alias), Pattern.compile(regex));
      }
    });
    return patterns;
  }

  private static Map<String, String> indexAliases() {
    var systems = new HashMap<String, String>();
    ALIASES_BY_SYSTEM.forEach((system, aliases) -> {
      for (String alias : (system + ' ' + aliases).split(" ", -1)) {
        systems.put(toAlias(alias), system);
      }
    });
    return systems;
  }
}
