# The bundled rules. Thresholds, windows and value sets are incomplete examples that need clinical
# review before use with patients. docs/rules.md defines the rules; docs/rule-bundles.md, the format.
format: 1

systems:
  RxNorm: http://www.nlm.nih.gov/research/umls/rxnorm
  NDC: http://hl7.org/fhir/sid/ndc
  LOINC: http://loinc.org
  SNOMED: http://snomed.info/sct
  ICD: http://hl7.org/fhir/sid/icd-10-cm
  CPT: http://www.ama-assn.org/go/cpt
  ActCode: http://terminology.hl7.org/CodeSystem/v3-ActCode

valueSets:
  metformin:
    codes:
      RxNorm: [6809, 860975, 860981, 861004, 861007, 861010]
      NDC: [000931048*, 000876060*]
  diabetesDrug:
    include: [metformin]
    codes:
      RxNorm: [4821, 310490]
  aceInhibitor:
    codes:
      RxNorm: [29046, 311354, 314076, 314077, 197884]
      NDC: [681800514*]
  aceInhibitorOrArb:
    include: [aceInhibitor]
    codes:
      RxNorm: [52175, 979480, 979485, 979492]
  raasInhibitor:
    include: [aceInhibitorOrArb]
    codes:
      RxNorm: [9997, 313096, 198222, 198223]
  warfarin:
    codes:
      RxNorm: [11289, 855288, 855302, 855312, 855318, 855332]
      NDC: [000560172*]
  anticoagulant:
    include: [warfarin]
    codes:
      RxNorm: [1364430, 1364435, 1364445, 1114195, 1232086]
      NDC: [000030894*]
  nsaid:
    codes:
      RxNorm: [5640, 310965, 197805, 197806, 197807, 198405, 206905, 7258, 849574, 198014]
  nsaidOrAspirin:
    include: [nsaid]
    codes:
      RxNorm: [1191, 243670]
  corticosteroid:
    codes:
      RxNorm: [8640, 312615, 312617]
  protonPumpInhibitor:
    codes:
      RxNorm: [7646, 198051, 40790, 314200]
  opioid:
    codes:
      RxNorm: [7804, 1049221, 1049621, 5489, 856987, 857002, 861467, 10689, 835603]
      NDC: [004060512*]
  benzodiazepine:
    codes:
      RxNorm: [3322, 197589, 197590, 197591, 2598, 197527, 197528, 204892, 6470, 197900, 197901,
        596, 308047, 308048]
  otherDepressant:
    codes:
      RxNorm: [39993, 854873, 854876, 25480, 310431]
  fallRiskDrug:
    include: [benzodiazepine, otherDepressant]
    codes:
      RxNorm: [36437, 312938, 312940, 312941, 4493, 310384, 310385, 72625, 704, 51272, 35636]
  statin:
    codes:
      RxNorm: [36567, 314231, 312961, 198211, 83367, 617310, 617311, 617312, 259255, 301542]
      NDC: [000710155*]
  penicillin:
    codes:
      RxNorm: [7984, 834061, 834102, 723, 308182, 308191, 308192, 562251]
      NDC: [000933109*]
  sulfonamide:
    codes:
      RxNorm: [10831, 198335]
  penicillinAllergy:
    include: [penicillin]
    codes:
      SNOMED: [91936005]
      ICD: [Z88.0]
  sulfonamideAllergy:
    include: [sulfonamide]
    codes:
      SNOMED: [91939003]
      ICD: [Z88.2]
  nsaidOrAspirinAllergy:
    include: [nsaidOrAspirin]
    codes:
      ICD: [Z88.6]
  opioidAllergy:
    include: [opioid]
    codes:
      ICD: [Z88.5]
  egfr:
    codes:
      LOINC: [33914-3, 98979-8, 62238-1, 48642-3, 48643-1]
    units:
      - {names: ['mL/min/{1.73_m2}', mL/min/1.73m2, mL/min/1.73 m2, mL/min, '']}
  potassium:
    codes:
      LOINC: [2823-3, 6298-4]
    units:
      - {names: [mmol/L, meq/L, '']}
  inr:
    codes:
      LOINC: [6301-6, 34714-6]
  hba1c:
    codes:
      LOINC: [4548-4, 17856-6, 59261-8]
    units:
      - {names: ['%']}
      - {names: [mmol/mol], factor: 0.09148, offset: 2.152}
  ldl:
    codes:
      LOINC: [18262-6, 13457-7, 2089-1]
    units:
      - {names: [mg/dL]}
      - {names: [mmol/L], factor: 38.67}
  weight:
    codes:
      LOINC: [29463-7, 3141-9]
    units:
      - {names: ['[lb_av]', lb, lbs]}
      - {names: [kg], factor: 2.20462262}
      - {names: [g], factor: 0.00220462262}
  advancedKidneyDisease:
    codes:
      SNOMED: [431857002, 433146000, 46177005]
      ICD: [N18.4, N18.5, N18.6]
  dialysis:
    codes:
      SNOMED: [46177005]
      ICD: [N18.6, Z99.2]
  diabetes:
    codes:
      SNOMED: [44054006, 46635009, 73211009, 127013003, 422034002, 368581000119106, 90781000119102,
        157141000119108]
      ICD: [E10*, E11*, E13*]
  heartFailure:
    codes:
      SNOMED: [88805009, 84114007, 42343007]
      ICD: [I50*]
  bleeding:
    codes:
      SNOMED: [74474003]
      ICD: [K92.0, K92.1, K92.2]
  cancerOrSickleCell:
    codes:
      SNOMED: [254637007, 254837009, 424132000, 127040003]
      ICD: [C*, D57.0*, D57.1]
  seizureOrPsychosis:
    codes:
      SNOMED: [128613002, 84757009, 58214004]
      ICD: [G40*, F20*, F25*]
  fall:
    codes:
      SNOMED: [1912002, 217082002, 161898004, 359817006]
      ICD: [Z91.81, R29.6, W0*, W1*, S72.0*, S72.1*, S72.2*]
  hospice:
    codes:
      SNOMED: [385763009, 305336008]
      ICD: [Z51.5]
  inpatientStay:
    codes:
      ActCode: [IMP, ACUTE, NONAC]
      SNOMED: [32485007, 308540004]
  inrService:
    codes:
      CPT: [85610, 93792, 93793, G0248, G0249, G0250]
  hba1cService:
    codes:
      CPT: [83036, 83037]
  reconciliation:
    codes:
      SNOMED: [430193006]
      CPT: [99495, 99496, 1111F]

rules:
  - id: metformin-renal
    version: 1
    title: Metformin with reduced kidney function
    citations:
      - FDA drug safety communication on metformin in reduced kidney function (2016)
    needs: [lab, pharmacy, clinic]
    let:
      drugs: metformin.taking(30)
      last: egfr.results().latest().within(365)
      low: last.below(45.0)
      veryLow: last.below(30.0)
      trigger: "veryLow.isEmpty() ? low : veryLow"
    when: drugs.exists() && low.exists()
    findings:
      - when: "!veryLow.isEmpty()"
        severity: critical
        summary: Metformin is contraindicated at an eGFR below 30. Contact the prescriber today.
      - severity: warning
        summary: Metformin with an eGFR below 45. Review the dose with the prescriber.
    supporting:
      - trigger
      - drugs
      - advancedKidneyDisease.diagnoses()
    contradicting:
      - last.except(trigger)
      - egfr.results().hoursBefore(last, 90 * 24).atLeast(45.0)
      - metformin.negatedMedications().since(drugs)

  - id: hyperkalemia-raas
    version: 1
    title: High potassium on an ACE inhibitor, ARB or aldosterone antagonist
    citations:
      - Potassium above 5.5 mmol/L on renin-angiotensin-aldosterone inhibitors; local thresholds
    needs: [lab, pharmacy, clinic]
    let:
      drugs: raasInhibitor.taking(30)
      last: potassium.results().latest().within(30)
      high: last.above(5.5)
      veryHigh: last.atLeast(6.0)
      trigger: "veryHigh.isEmpty() ? high : veryHigh"
    when: drugs.exists() && high.exists()
    findings:
      - when: "!veryHigh.isEmpty()"
        severity: critical
        summary: Potassium is 6.0 mmol/L or more on a drug that raises it. Contact the prescriber now.
      - severity: warning
        summary: Potassium is above 5.5 mmol/L on a drug that raises it. Repeat the test and review the drug.
    supporting:
      - trigger
      - drugs
      - egfr.results().latest().within(365).below(45.0)
    contradicting:
      - last.except(trigger)
      - last.withQualifier('hemolyzed')
      - potassium.results().hoursBefore(last, 24).atMost(5.5)
      - raasInhibitor.negatedMedications().since(drugs)

  - id: anticoagulant-nsaid
    version: 1
    title: Anticoagulant with a systemic NSAID
    citations:
      - HL7 Potential Drug-Drug Interaction CDS guide, warfarin and NSAIDs
    needs: [pharmacy, clinic, home]
    let:
      anticoagulants: anticoagulant.taking(30)
      nsaids: nsaid.taking(30)
      bleeds: bleeding.diagnoses()
      steroids: corticosteroid.taking(30)
    when: anticoagulants.exists() && nsaids.exists()
    findings:
      - when: "!bleeds.isEmpty() || !steroids.isEmpty() || age > 65"
        severity: critical
        summary: Anticoagulant and NSAID with further bleeding risk. Ask the prescriber to stop the NSAID.
      - severity: warning
        summary: Anticoagulant and NSAID together raise the risk of bleeding. Consider another analgesic.
    supporting: [anticoagulants, nsaids, bleeds, steroids]
    contradicting:
      - protonPumpInhibitor.taking(30)
      - anticoagulant.negatedMedications().since(anticoagulants)
      - nsaid.negatedMedications().since(nsaids)

  - id: inr-overdue
    version: 1
    title: INR overdue on warfarin
    citations:
      - Pharmacy Quality Alliance, INR monitoring for individuals on warfarin
    needs: [lab, pharmacy, claims]
    let:
      drugs: warfarin.taking(30)
      last: inr.results().latest()
    when: drugs.exists() && !last.within(56).exists() && warfarin.takingDaysAgo(30, 56).exists()
    findings:
      - severity: warning
        summary: On warfarin with no INR result in 56 days. Arrange a test.
    supporting: [drugs, last]
    contradicting:
      - inrService.events().within(56)
      - inpatientStay.events().within(56)
      - warfarin.negatedMedications().since(drugs)

  - id: opioid-benzodiazepine
    version: 1
    title: Opioid with a benzodiazepine
    citations:
      - CDC Clinical Practice Guideline for Prescribing Opioids for Pain (2022), recommendation 11
    needs: [pharmacy, clinic]
    let:
      opioids: opioid.taking(0)
      benzodiazepines: benzodiazepine.taking(30)
    when: >-
      opioids.exists() && benzodiazepines.exists() && age >= 18
      && hospice.events().latest().within(365).isEmpty()
    findings:
      - severity: critical
        summary: Opioid and benzodiazepine together can depress breathing. Review both and offer naloxone.
    supporting:
      - opioids
      - benzodiazepines
      - otherDepressant.taking(30)
    contradicting:
      - cancerOrSickleCell.diagnoses()
      - opioid.negatedMedications().since(opioids)
      - benzodiazepine.negatedMedications().since(benzodiazepines)

  - id: fall-risk-medication
    version: 1
    title: Fall-risk medication after a fall
    citations:
      - NCQA HEDIS, potentially harmful drug-disease interactions in older adults
    needs: [pharmacy, clinic, claims]
    let:
      drugs: fallRiskDrug.taking(30)
      lastFall: fall.events().latest().within(365)
    when: >-
      lastFall.exists() && drugs.exists() && age >= 65
      && hospice.events().latest().within(365).isEmpty()
    findings:
      - severity: warning
        summary: Fell within a year and takes a drug that raises the risk of falls. Review the drug.
    supporting: [lastFall, drugs]
    contradicting:
      - seizureOrPsychosis.diagnoses()
      - fallRiskDrug.negatedMedications().since(drugs)

  - id: hba1c-overdue
    version: 1
    title: HbA1c overdue in diabetes
    citations:
      - Diabetes practice guidelines, HbA1c every three to six months; local thresholds
    needs: [lab, clinic, claims]
    let:
      diagnoses: diabetes.diagnoses()
      last: hba1c.results().latest()
    when: >-
      diagnoses.exists()
      && (!last.within(180).exists() || (last.atLeast(8.0).exists() && !last.within(90).exists()))
    findings:
      - severity: info
        summary: Diabetes with an overdue HbA1c. Arrange a test.
    supporting: [diagnoses, last]
    contradicting:
      - hba1cService.events().within(90)
      - hba1c.ofType('lab').withQualifier('pending').within(90)
      - diabetes.negated()

  - id: statin-gap
    version: 1
    title: Diabetes without a statin
    citations:
      - CMS MIPS quality measure 438, statin therapy
    needs: [pharmacy, clinic, claims]
    let:
      diagnoses: diabetes.diagnoses()
    when: >-
      diagnoses.exists() && !statin.taking(30).exists() && age >= 40 && age <= 75
      && hospice.events().latest().within(365).isEmpty()
      && statin.allergies().isEmpty() && dialysis.diagnoses().isEmpty()
    findings:
      - severity: info
        summary: Diabetes at age 40 to 75 with no current statin. Discuss statin therapy.
    supporting:
      - diagnoses
      - ldl.results().latest().within(365).atLeast(70.0)
    contradicting:
      - diabetes.negated()

  - id: refill-gap
    version: 1
    title: Refill gap in a long-term medication
    citations:
      - Pharmacy Quality Alliance, proportion of days covered
    needs: [pharmacy, claims, adt]
    forEach:
      - drugClass: statin
      - drugClass: aceInhibitorOrArb
      - drugClass: diabetesDrug
    let:
      fills: drugClass.ofType('medicationDispense').within(180)
    when: fills.hasCoverageBelow(80) && fresh
    findings:
      - severity: info
        summary: Refills of a long-term medication cover less than 80% of days. Ask about barriers.
    supporting: [fills]
    contradicting:
      - inpatientStay.events().within(180)
      - drugClass.ofType('medicationStatement').active()

  - id: heart-failure-weight
    version: 1
    title: Rapid weight gain in heart failure
    citations:
      - Heart failure self-care guidance, 3 lb in a day or 5 lb in a week
    needs: [home, clinic]
    let:
      diagnoses: heartFailure.diagnoses()
      weights: weight.results()
      last: weights.latest().within(7)
      peak: last.highest()
      # Twelve hours are added to both windows, because weighing times vary from day to day.
      baselines: >-
        weights.hoursBefore(last, 36).lowerThan(peak, 3.0)
        .union(weights.hoursBefore(last, 180).lowerThan(peak, 5.0))
    when: diagnoses.exists() && baselines.exists()
    findings:
      - severity: warning
        summary: Heart failure with a gain of 3 lb in a day or 5 lb in a week. Assess for fluid overload.
    supporting: [peak, diagnoses, baselines]
    contradicting:
      - last.except(peak)
      - heartFailure.negated()

  - id: discharge-reconciliation
    version: 1
    title: Medication reconciliation after discharge
    citations:
      - NCQA HEDIS, transitions of care, medication reconciliation post-discharge
    needs: [adt, clinic, claims]
    let:
      stays: inpatientStay.ofType('encounter')
      discharge: stays.lastEndedWithin(30)
    when: discharge.exists() && !reconciliation.events().afterEndOf(discharge).exists()
    findings:
      - severity: warning
        summary: Discharged within 30 days with no medication reconciliation since. Reconcile medications.
    supporting: [discharge]
    contradicting:
      - stays.afterEndOf(discharge).except(discharge)

  - id: drug-allergy
    version: 1
    title: Current drug matches an allergy
    citations:
      - 45 CFR 170.315(a)(4), drug-allergy interaction checks
    needs: [clinic, pharmacy]
    forEach:
      - {allergen: penicillinAllergy, drugClass: penicillin, graceDays: 30}
      - {allergen: sulfonamideAllergy, drugClass: sulfonamide, graceDays: 30}
      - {allergen: nsaidOrAspirinAllergy, drugClass: nsaidOrAspirin, graceDays: 30}
      - {allergen: opioidAllergy, drugClass: opioid, graceDays: 0}
      - {allergen: statin, drugClass: statin, graceDays: 30}
      - {allergen: aceInhibitor, drugClass: aceInhibitor, graceDays: 30}
      # Any other drug that has exactly the code of an allergy.
      - drugClass: >-
          drugsAndAllergies.sharingCode(drugsAndAllergies.ofType('allergy').active()).excluding(opioid)
        graceDays: 30
        allergen: drugsAndAllergies.sharingCode(drugClass.takingByAnyRoute(graceDays))
    let:
      allergies: allergen.allergies()
      drugs: drugClass.takingByAnyRoute(graceDays)
    when: allergies.exists() && drugs.exists()
    findings:
      - severity: critical
        summary: A current drug matches a recorded allergy. Check the reaction and contact the prescriber.
    supporting: [allergies, drugs]
    contradicting:
      - allergen.negated()
      - allergen.negatedMedications().since(drugs)
