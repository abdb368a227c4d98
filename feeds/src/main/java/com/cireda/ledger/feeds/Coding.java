package com.cireda.ledger.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import com.cireda.ledger.client.api.Observation;
import java.net.URLEncoder;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A concept: the code that record ids and evidence name, and its other codings. */
public record Coding(String system, String code, @Nullable String display, List<Coding> others) {
  public static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  public static final String NDC = "http://hl7.org/fhir/sid/ndc";
  public static final String LOINC = "http://loinc.org";
  public static final String SNOMED = "http://snomed.info/sct";
  public static final String ICD_10 = "http://hl7.org/fhir/sid/icd-10-cm";
  public static final String CPT = "http://www.ama-assn.org/go/cpt";
  public static final String ACT_CODE = "http://terminology.hl7.org/CodeSystem/v3-ActCode";
  static final String LOCAL_PREFIX = "urn:cireda:local:";

  /** Systems that rules read, in order of preference when a concept has several codings. */
  private static final List<String> PREFERRED =
      List.of(RXNORM, LOINC, ICD_10, SNOMED, NDC, CPT, ACT_CODE);

  /** HL7 table 0396 names, common spellings and alternative URIs, in upper case. */
  private static final Map<String, String> ALIASES =
      Map.ofEntries(
          entry("RXNORM", RXNORM),
          entry("RXN", RXNORM),
          entry("NDC", NDC),
          entry("LN", LOINC),
          entry("LOINC", LOINC),
          entry("SCT", SNOMED),
          entry("SNOMED", SNOMED),
          entry("SNOMED-CT", SNOMED),
          entry("SNM3", SNOMED),
          entry("I10", ICD_10),
          entry("I10C", ICD_10),
          entry("ICD10", ICD_10),
          entry("ICD-10", ICD_10),
          entry("ICD-10-CM", ICD_10),
          entry("ICD10CM", ICD_10),
          entry("HTTP://HL7.ORG/FHIR/SID/ICD-10", ICD_10),
          entry("I9", "http://hl7.org/fhir/sid/icd-9-cm"),
          entry("I9C", "http://hl7.org/fhir/sid/icd-9-cm"),
          entry("I10P", "http://www.cms.gov/Medicare/Coding/ICD10"),
          entry("C4", CPT),
          entry("CPT", CPT),
          entry("CPT4", CPT),
          entry("HCPCS", CPT),
          entry("HPC", CPT),
          entry("HTTPS://WWW.CMS.GOV/MEDICARE/CODING/HCPCSRELEASECODESETS", CPT),
          entry("HTTP://WWW.CMS.GOV/MEDICARE/CODING/HCPCSRELEASECODESETS", CPT),
          entry("HTTPS://BLUEBUTTON.CMS.GOV/RESOURCES/CODESYSTEM/HCPCS", CPT),
          entry("ACTCODE", ACT_CODE),
          entry("HTTP://HL7.ORG/FHIR/V3/ACTCODE", ACT_CODE));

  private static final Pattern ICD_10_OID =
      Pattern.compile(".*2\\.16\\.840\\.1\\.113883\\.6\\.(3|90)");
  private static final Pattern HYPHENATED_NDC = Pattern.compile("(\\d{4,5})-(\\d{3,4})-(\\d{1,2})");

  /** Resolves {@code system}, a URI or an alias, and normalizes {@code code} within it. */
  public static Coding of(String system, String code, @Nullable String display) {
    String uri = resolveSystem(system);
    return new Coding(
        uri,
        switch (uri) {
          case NDC -> padNdc(code);
          case ICD_10, CPT -> code.toUpperCase(Locale.ROOT);
          // ActCode has no such code, but FHIR's encounter classes had it before STU3.
          case ACT_CODE ->
              code.equalsIgnoreCase("inpatient") ? "IMP" : code.toUpperCase(Locale.ROOT);
          default -> code;
        },
        display == null || display.isBlank() ? null : display,
        List.of());
  }

  /** Combines the codings of one concept under the one in the most widely used system. */
  public static Optional<Coding> combineCodings(List<Coding> codings) {
    return codings.stream()
        .min(
            Comparator.comparingInt(
                coding -> Math.floorMod(PREFERRED.indexOf(coding.system()), PREFERRED.size() + 1)))
        .map(first ->
            new Coding(
                first.system,
                first.code,
                first.display,
                codings.stream().filter(other -> !other.equals(first)).distinct().toList()));
  }

  /**
   * Returns this drug with one coding for each of {@code ingredients} that is another drug, if any
   * is.
   */
  public Optional<Coding> addIngredients(List<Coding> ingredients) {
    Set<String> codes = new HashSet<>(List.of(code));
    others.forEach(other -> codes.add(other.code));
    List<Coding> added =
        ingredients.stream().filter(ingredient -> codes.add(ingredient.code)).toList();
    return added.isEmpty()
        ? Optional.empty()
        : Optional.of(new Coding(system, code, display, added));
  }

  /**
   * Returns this concept with {@code text} before its display, unless one contains the other. Under
   * a generic code, only the text names the subject.
   */
  public Coding addText(@Nullable String text) {
    String name = Objects.toString(display, "").toLowerCase(Locale.ROOT);
    String added = Objects.toString(text, "").strip();
    if (name.contains(added.toLowerCase(Locale.ROOT))) {
      return this;
    }
    return new Coding(
        system,
        code,
        added.toLowerCase(Locale.ROOT).contains(name)
            ? added
            : Directions.joinSteps(Stream.of(added, Objects.toString(display, ""))),
        others);
  }

  /** Plain ICD-10 also stands for ICD-10-PCS, whose codes can look like diagnoses. */
  private Coding toProcedure() {
    return (system.equals(ICD_10) || ICD_10_OID.matcher(system).matches())
            && code.matches("[A-Z][0-9A-Z]{6}")
        ? new Coding(resolveSystem("I10P"), code, display, others)
        : this;
  }

  /** As {@link #toProcedure()}, which release 0.5.0 did not apply to an OID. */
  public Coding toProcedure(Translation translation) {
    return translation.chooseReading(
        toProcedure(), Translation.Release.V0_5, system.equals(ICD_10) ? toProcedure() : this);
  }

  /** Whether the CPT {@code modifier} reports that a measure's action was not performed. */
  public static boolean isExclusionModifier(String modifier) {
    return modifier.matches("(?i)[1238]P");
  }

  public boolean isStandardDrug() {
    return system.equals(RXNORM) || system.equals(NDC);
  }

  public boolean isLocal() {
    return system.startsWith(LOCAL_PREFIX);
  }

  public static boolean isCanonicalNdc(String code) {
    return code.length() == 11 && code.chars().allMatch(Character::isDigit);
  }

  /** Starts an observation of {@code type} with this code. */
  public Observation.Builder startObservation(
      String type, String patientId, String recordId, long revision) {
    Observation.Builder observation =
        Observation.builder(patientId, recordId, revision)
            .type(type)
            .code(system, code)
            .display(display);
    for (Coding other : others) {
      observation.otherCoding(other.system, other.code, other.display);
    }
    return observation;
  }

  private static String resolveSystem(String system) {
    if (PREFERRED.contains(system)) {
      return system;
    }
    String name = system.toUpperCase(Locale.ROOT);
    if (ALIASES.containsKey(name)) {
      return ALIASES.get(name);
    }
    String lowerCase = system.toLowerCase(Locale.ROOT);
    if (lowerCase.startsWith("http") || lowerCase.startsWith("urn:")) {
      return PREFERRED.stream().filter(system::equalsIgnoreCase).findFirst().orElse(system);
    }
    return LOCAL_PREFIX + URLEncoder.encode(system, UTF_8);
  }

  /** Pads to the 5-4-2 form. Without hyphens the short segment cannot be identified. */
  private static String padNdc(String code) {
    if (code.indexOf('-') < 0) {
      return code;
    }
    Matcher segments = HYPHENATED_NDC.matcher(code);
    return segments.matches()
        ? "%5s%4s%2s"
            .formatted(segments.group(1), segments.group(2), segments.group(3))
            .replace(' ', '0')
        : code;
  }
}
