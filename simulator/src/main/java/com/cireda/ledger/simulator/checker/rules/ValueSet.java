package com.cireda.ledger.simulator.checker.rules;

import com.cireda.ledger.simulator.population.DrugProducts;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The codes that the workloads send, by the value sets of docs/rules.md that they are in. They are
 * listed by system, followed by the included sets, so that the checker needs no terminology.
 */
enum ValueSet {
  METFORMIN("RxNorm 6809 860975 860981 861004 861007 861010; NDC 000931048* 000876060*"),
  DIABETES_DRUG("RxNorm 4821 310490", METFORMIN),
  ACE_INHIBITOR("RxNorm 29046 311354 314076 314077 197884; NDC 681800514*"),
  ACE_INHIBITOR_OR_ARB("RxNorm 52175 979480 979485 979492", ACE_INHIBITOR),
  RAAS_INHIBITOR("RxNorm 9997 313096 198222 198223", ACE_INHIBITOR_OR_ARB),
  WARFARIN("RxNorm 11289 855288 855302 855312 855318 855332; NDC 000560172*"),
  ANTICOAGULANT("RxNorm 1364430 1364435 1364445 1114195 1232086; NDC 000030894*", WARFARIN),
  NSAID("RxNorm 5640 310965 197805 197806 197807 198405 206905 7258 849574 198014"),
  NSAID_OR_ASPIRIN("RxNorm 1191 243670", NSAID),
  CORTICOSTEROID("RxNorm 8640 312615 312617"),
  PROTON_PUMP_INHIBITOR("RxNorm 7646 198051 40790 314200"),
  OPIOID("RxNorm 7804 1049221 1049621 5489 856987 857002 861467 10689 835603; NDC 004060512*"),
  BENZODIAZEPINE(
      "RxNorm 3322 197589 197590 197591 2598 197527 197528 204892 6470 197900 197901 596 308047 308048"),
  OTHER_DEPRESSANT("RxNorm 39993 854873 854876 25480 310431"),
  FALL_RISK_DRUG(
      "RxNorm 36437 312938 312940 312941 4493 310384 310385 72625 704 51272 35636",
      BENZODIAZEPINE,
      OTHER_DEPRESSANT),
  STATIN(
      "RxNorm 36567 314231 312961 198211 83367 617310 617311 617312 259255 301542; NDC 000710155*"),
  PENICILLIN("RxNorm 7984 834061 834102 723 308182 308191 308192 562251; NDC 000933109*"),
  SULFONAMIDE("RxNorm 10831 198335"),
  PENICILLIN_ALLERGY("SNOMED 91936005; ICD Z88.0", PENICILLIN),
  SULFONAMIDE_ALLERGY("SNOMED 91939003; ICD Z88.2", SULFONAMIDE),
  NSAID_OR_ASPIRIN_ALLERGY("ICD Z88.6", NSAID_OR_ASPIRIN),
  OPIOID_ALLERGY("ICD Z88.5", OPIOID),
  EGFR("LOINC 33914-3 98979-8 62238-1 48642-3 48643-1"),
  POTASSIUM("LOINC 2823-3 6298-4 12812-4 12813-2 29349-8 51618-7"),
  INR("LOINC 6301-6 34714-6 52129-4"),
  HBA1C("LOINC 4548-4 17856-6 59261-8 62388-4 96595-4"),
  LDL("LOINC 18262-6 13457-7 2089-1"),
  WEIGHT("LOINC 29463-7 3141-9 3142-7"),
  ADVANCED_KIDNEY_DISEASE(
      "SNOMED 431857002 433146000 46177005; ICD N18.4 N18.5 N18.6 I12.0 I13.11 I13.2"),
  DIALYSIS("SNOMED 46177005; ICD N18.6 Z99.2 Z49*"),
  DIABETES(
      "SNOMED 44054006 46635009 73211009 127013003 422034002 368581000119106 90781000119102 157141000119108 313436004 237599002; ICD E08* E09* E10* E11* E13*"),
  HEART_FAILURE(
      "SNOMED 88805009 84114007 42343007 703272007 446221000 441481004; ICD I50* I09.81 I11.0 I13.0 I13.2"),
  BLEEDING("SNOMED 74474003 37372002 87763006; ICD I60* I61* I62* K25.4 K26.4 K92.0 K92.1 K92.2"),
  CANCER_OR_SICKLE_CELL("SNOMED 254637007 254837009 424132000 127040003; ICD C* D57.0* D57.1"),
  SEIZURE_OR_PSYCHOSIS("SNOMED 128613002 84757009 58214004; ICD G40* F20* F25*"),
  FALL(
      "SNOMED 1912002 217082002 161898004 359817006 279992002 298344006 33036003; ICD Z91.81 R29.6 W0* W1* S72.0* S72.1* S72.2*"),
  HOSPICE("SNOMED 385763009 305336008; CPT T2042 T2043 T2044 T2045 T2046 G0182 Q5006"),
  PALLIATIVE_CARE("ICD Z51.5", HOSPICE),
  INPATIENT_STAY("ActCode IMP ACUTE NONAC; SNOMED 32485007 308540004 183452005 8715000"),
  INR_SERVICE("CPT 85610 93792 93793 G0248 G0249 G0250"),
  HBA1C_SERVICE("CPT 83036 83037"),
  RECONCILIATION("SNOMED 430193006; CPT 99495 99496 1111F");

  private static final Map<String, String> SYSTEM_NAMES =
      Map.of(
          "http://www.nlm.nih.gov/research/umls/rxnorm", "RxNorm",
          "http://hl7.org/fhir/sid/ndc", "NDC",
          "http://loinc.org", "LOINC",
          "http://snomed.info/sct", "SNOMED",
          "http://hl7.org/fhir/sid/icd-10-cm", "ICD",
          "http://www.ama-assn.org/go/cpt", "CPT",
          "http://terminology.hl7.org/CodeSystem/v3-ActCode", "ActCode");
  private static final Pattern SNOMED_ID = Pattern.compile("[1-9]\\d{5,17}");
  private static final Map<Coding, List<ValueSet>> SETS_BY_CODING = new ConcurrentHashMap<>();

  private final String definition;

  private record Coding(String system, String code) {}

  ValueSet(String codes, ValueSet... included) {
    definition =
        Stream.concat(Stream.of(codes), Stream.of(included).map(set -> set.definition))
            .collect(Collectors.joining("; "));
  }

  /** Returns the sets that contain the fact's code. */
  static List<ValueSet> findAll(Fact fact) {
    return SETS_BY_CODING.computeIfAbsent(
        new Coding(fact.system(), fact.code()),
        coding -> Stream.of(values()).filter(set -> set.contains(coding)).toList());
  }

  /** A workload's other RxNorm, NDC and LOINC codes must be real ones that no rule reads. */
  static boolean isUnclassified(Fact fact) {
    if (fact.isEvent()) {

      return !SYSTEM_NAMES.containsKey(fact.system())
          || ("SNOMED".equals(SYSTEM_NAMES.get(fact.system()))
              && !SNOMED_ID.matcher(fact.code()).matches());
    }
    return (fact.isMedication() || fact.isTest() || fact.type().equals("allergy"))
        && !List.of("RxNorm", "NDC", "LOINC").contains(SYSTEM_NAMES.getOrDefault(fact.system(), ""))
        && !(fact.type().equals("allergy")
            && findAll(fact).stream().anyMatch(set -> set.name().endsWith("_ALLERGY")));
  }

  boolean hasTransdermalDrug() {
    return this == OPIOID || this == FALL_RISK_DRUG;
  }

  private boolean contains(Coding coding) {
    String code =
        "RxNorm".equals(SYSTEM_NAMES.get(coding.system()))
            ? DrugProducts.findStandardCode(coding.code())
            : coding.code().replace(".", "");
    return Stream.of(definition.replace(".", "").split("; "))
        .map(group -> List.of(group.split(" ")))
        .filter(words -> words.getFirst().equals(SYSTEM_NAMES.get(coding.system())))
        .flatMap(words -> words.stream().skip(1))
        .anyMatch(word ->
            word.endsWith("*") ? code.startsWith(word.replace("*", "")) : code.equals(word));
  }
}
