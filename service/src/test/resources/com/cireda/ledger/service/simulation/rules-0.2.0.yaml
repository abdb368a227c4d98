# The bundled rules. Thresholds, windows and value sets are model-selected, and need clinical review
# before use with patients. docs/rules.md defines the rules; docs/rule-bundles.md, the format; and
# docs/terminology.md has the notices for RxNorm and LOINC content.
format: 2
orderExpiryDays: 3650
unrelated: nonDrugAllergy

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
    ingredients: {metformin: 6809}
  diabetesDrug:
    include: [metformin]
    ingredients: {acetohexamide: 173, albiglutide: 1534763, alogliptin: 1368001,
      bexagliflozin: 2627044, canagliflozin: 1373458, chlorpropamide: 2404, dapagliflozin: 1488564,
      dulaglutide: 1551291, empagliflozin: 1545653, ertugliflozin: 1992672, exenatide: 60548,
      gliclazide: 4816, glimepiride: 25789, glipizide: 4821, gliquidone: 25793, glyburide: 4815,
      linagliptin: 1100699, liraglutide: 475968, lixisenatide: 1440051, nateglinide: 274332,
      orforglipron: 2739838, pioglitazone: 33738, repaglinide: 73044, rosiglitazone: 84108,
      saxagliptin: 857974, semaglutide: 1991302, sitagliptin: 593411, sotagliflozin: 2638675,
      tirzepatide: 2601723, tolazamide: 10633, tolbutamide: 10635, vildagliptin: 596554}
  aceInhibitor:
    ingredients: {benazepril: 18867, captopril: 1998, cilazapril: 21102, enalapril: 3827,
      enalaprilat: 3829, fosinopril: 50166, fosinoprilat: 1546393, imidapril: 60245,
      lisinopril: 29046, moexipril: 30131, moexiprilat: 1546358, perindopril: 54552,
      perindoprilat: 1546400, quinapril: 35208, quinaprilat: 1546359, ramipril: 35296,
      ramiprilat: 1546377, spirapril: 36908, trandolapril: 38454, trandolaprilat: 1546379,
      zofenopril: 39990}
  aceInhibitorOrArb:
    include: [aceInhibitor]
    ingredients: {azilsartan: 1091643, candesartan: 214354, eprosartan: 83515, irbesartan: 83818,
      losartan: 52175, olmesartan: 321064, sparsentan: 2630535, telmisartan: 73494,
      valsartan: 69749}
  raasInhibitor:
    include: [aceInhibitorOrArb]
    ingredients: {aliskiren: 325646, baxdrostat: 2743398, canrenoate: 618970, canrenone: 1982,
      eplerenone: 298869, finerenone: 2562811, spironolactone: 9997}
  warfarin:
    ingredients: {warfarin: 11289}
  anticoagulant:
    include: [warfarin]
    ingredients: {acenocoumarol: 154, anisindione: 17941, apixaban: 1364430, ardeparin: 87866,
      argatroban: 15202, bemiparin: 280611, betrixaban: 1927851, bivalirudin: 60819,
      certoparin: 152610, dabigatran: 1546356, dabigatran etexilate: 1037042, dalteparin: 67109,
      danaparoid: 78484, desirudin: 114934, dicumarol: 1598, edoxaban: 1599538, enoxaparin: 67108,
      fluindione: 50097, fondaparinux: 321208, heparin: 5224, lepirudin: 237057, nadroparin: 67031,
      parnaparin: 69528, phenindione: 8130, phenprocoumon: 8150, reviparin: 75960,
      rivaroxaban: 1114195, tinzaparin: 69646}
  nsaid:
    ingredients: {aceclofenac: 16689, acemetacin: 16695, apazone: 1029, bromfenac: 19737,
      celecoxib: 140587, choline magnesium trisalicylate: 215799, dexketoprofen: 237162,
      diclofenac: 3355, diflunisal: 3393, etodolac: 24605, etoricoxib: 307296, fenbufen: 24830,
      fenoprofen: 4331, flurbiprofen: 4502, ibuprofen: 5640, indomethacin: 5781, ketoprofen: 6142,
      ketorolac: 35827, lornoxicam: 20890, loxoprofen: 28908, magnesium salicylate: 52364,
      meclofenamate: 588003, meclofenamic acid: 6678, mefenamate: 257844, meloxicam: 41493,
      nabumetone: 31448, naproxen: 7258, nepafenac: 298665, niflumic acid: 7418, nimesulide: 53694,
      oxaprozin: 32613, oxyphenbutazone: 7816, parecoxib: 279950, phenylbutazone: 8160,
      piroxicam: 8356, rofecoxib: 232158, salsalate: 36108, sulindac: 10237, suprofen: 10255,
      tenoxicam: 37790, tiaprofenate: 618442, tolfenamic acid: 38377, tolmetin: 10636,
      valdecoxib: 278567}
  nsaidOrAspirin:
    include: [nsaid]
    ingredients: {aspirin: 1191}
  corticosteroid:
    ingredients: {betamethasone: 1514, cortisone: 2878, deflazacort: 22396, dexamethasone: 3264,
      hydrocortisone: 5492, methylprednisolone: 6902, prednisolone: 8638, prednisone: 8640,
      triamcinolone: 10759, vamorolone: 2669799}
  protonPumpInhibitor:
    ingredients: {dexlansoprazole: 816346, esomeprazole: 283742, lansoprazole: 17128,
      omeprazole: 7646, pantoprazole: 40790, rabeprazole: 114979}
  opioid:
    ingredients: {alfentanil: 480, anileridine: 17933, benzhydrocodone: 2001352,
      buprenorphine: 1819, butorphanol: 1841, codeine: 2670, dextromoramide: 3290,
      dihydrocodeine: 23088, dipipanone: 23405, ethylmorphine: 4166, fentanyl: 4337, heroin: 3304,
      hydrocodone: 5489, hydromorphone: 3423, levomethadone: 236913, levomethadyl: 237005,
      levorphanol: 6378, meperidine: 6754, meptazinol: 6761, methadone: 6813, morphine: 7052,
      nalbuphine: 7238, oliceridine: 2392230, opium: 7676, oxycodone: 7804, oxymorphone: 7814,
      papaveretum: 7894, paregoric: 32926, pentazocine: 8001, propoxyphene: 8785,
      remifentanil: 73032, sufentanil: 56795, tapentadol: 787390, tilidine: 10597, tramadol: 10689}
  benzodiazepine:
    ingredients: {alprazolam: 596, bromazepam: 1749, brotizolam: 19790, chlordiazepoxide: 2356,
      clobazam: 21241, clonazepam: 2598, clorazepate: 2353, clotiazepam: 2622, diazepam: 3322,
      estazolam: 4077, flunitrazepam: 4460, flurazepam: 4501, halazepam: 26412, ketazolam: 28181,
      lorazepam: 6470, lormetazepam: 28894, medazepam: 6680, midazolam: 6960, nitrazepam: 7440,
      nordazepam: 3155, oxazepam: 7781, prazepam: 8627, quazepam: 35185, remimazolam: 2383941,
      temazepam: 10355, tetrazepam: 37985, triazolam: 10767}
  otherDepressant:
    ingredients: {eszopiclone: 461016, gabapentin: 25480, pregabalin: 187832, zaleplon: 74667,
      zolpidem: 39993, zopiclone: 40001}
  # Antidepressants (SSRI, SNRI, tricyclic), antipsychotics and antiepileptics.
  fallRiskDrug:
    include: [benzodiazepine, otherDepressant]
    ingredients: {amitriptyline: 704, amoxapine: 722, aripiprazole: 89013,
      aripiprazole lauroxil: 1673265, asenapine: 784649, brexpiprazole: 1658314,
      brivaracetam: 1739745, carbamazepine: 2002, cariprazine: 1667655, cenobamate: 2265690,
      chlorpromazine: 2403, citalopram: 2556, clomipramine: 2597, clozapine: 2626,
      desipramine: 3247, desvenlafaxine: 734064, dothiepin: 3634, doxepin: 3638, duloxetine: 72625,
      escitalopram: 321988, eslicarbazepine: 1482502, ethosuximide: 4135, ethotoin: 4136,
      ezogabine: 1112990, felbamate: 24812, fluoxetine: 4493, fluphenazine: 4496,
      fluvoxamine: 42355, fosphenytoin: 72236, haloperidol: 5093, iloperidone: 73178,
      imipramine: 5691, lacosamide: 623400, lamotrigine: 28439, levetiracetam: 114477,
      levomilnacipran: 1433212, loxapine: 6475, lumateperone: 2275602, lurasidone: 1040028,
      maprotiline: 6646, methsuximide: 47858, milnacipran: 588250, milsaperidone: 2745765,
      molindone: 7019, nefazodone: 31565, nortriptyline: 7531, olanzapine: 61381,
      oxcarbazepine: 32624, paliperidone: 679314, paroxetine: 32937, perampanel: 1356552,
      perphenazine: 8076, phenobarbital: 8134, phenytoin: 8183, pimavanserin: 1791685,
      pimozide: 8331, primidone: 8691, protriptyline: 8886, quetiapine: 51272, risperidone: 35636,
      rufinamide: 69036, sertraline: 36437, stiripentol: 2054968, thioridazine: 10502,
      thiothixene: 10510, tiagabine: 31914, topiramate: 38404, trazodone: 10737,
      trifluoperazine: 10800, trimipramine: 10834, valproate: 40254, venlafaxine: 39786,
      vigabatrin: 14851, vilazodone: 1086769, vortioxetine: 1455099, ziprasidone: 115698,
      zonisamide: 39998}
  statin:
    ingredients: {atorvastatin: 83367, cerivastatin: 596723, fluvastatin: 41127, lovastatin: 6472,
      pitavastatin: 861634, pravastatin: 42463, rosuvastatin: 301542, simvastatin: 36567}
  penicillin:
    ingredients: {amdinocillin: 626, amdinocillin pivoxil: 627, amoxicillin: 723, ampicillin: 733,
      azlocillin: 1266, bacampicillin: 18687, carbenicillin: 2015, cloxacillin: 2625,
      cyclacillin: 2968, dicloxacillin: 3356, floxacillin: 4448, hetacillin: 26797,
      methicillin: 2181306, mezlocillin: 6927, nafcillin: 7233, oxacillin: 7773, penicillin G: 7980,
      penicillin V: 7984, piperacillin: 8339, pivampicillin: 8372, temocillin: 37775,
      ticarcillin: 10591}
  sulfonamide:
    ingredients: {mafenide: 6572, silver sulfadiazine: 9793, sulfabenzamide: 37320,
      sulfacetamide: 10169, sulfadiazine: 10171, sulfadimethoxine: 10172, sulfadoxine: 10173,
      sulfamerazine: 10176, sulfamethazine: 10178, sulfamethizole: 10179, sulfamethoxazole: 10180,
      sulfanilamide: 10184, sulfapyridine: 10188, sulfasalazine: 9524, sulfathiazole: 10193,
      sulfisoxazole: 10207}
  penicillinAllergy:
    title: Penicillin allergy
    include: [penicillin]
    codes:
      RxNorm: [70618]
      SNOMED: [91936005, 294497009, 294499007, 294505008, 294506009, 294515002, 870712009, 871508005,
        764146007, 323389000, 372725003, 372687004, 387170002, 372836004]
      ICD: [Z88.0]
  sulfonamideAllergy:
    title: Sulfonamide allergy
    include: [sulfonamide]
    codes:
      SNOMED: [91939003, 294573002, 870714005, 387406002, 363528007, 74523009]
      ICD: [Z88.2]
  nsaidOrAspirinAllergy:
    title: NSAID or aspirin allergy
    include: [nsaidOrAspirin]
    codes:
      SNOMED: [293610009, 293586001, 293585002, 293613006, 293619005, 293620004, 293625009,
        372665008, 387458008, 387207008, 372588000, 7034005]
      ICD: [Z88.6]
  opioidAllergy:
    title: Opioid allergy
    include: [opioid]
    codes:
      ICD: [Z88.5]
  nonDrugAllergy:
    codes:
      SNOMED: [
        # No known allergy: any, drug, food, environmental.
        716186003, 160244002, 409137002, 429625007, 428607008,
        # Foods.
        102263004, 442571000124108, 762952008, 735029006, 735971005, 3718001, 412071004, 256355007,
        414285001, 91930004, 91934008, 91935009, 300913006, 417532002, 420174000, 425525006, 714035009,
        # Latex, mites, dander, venom, pollen and mold.
        111088007, 260147004, 264287008, 288328004, 782576004, 256277009, 84489001, 300916003,
        232350006, 232347008, 424213003, 419263009, 418689008, 419474003]
  egfr:
    title: eGFR
    codes:
      LOINC:
        - 33914-3  # Glomerular filtration rate [Volume Rate/Area] in Serum or Plasma by Creatinine-based formula (MDRD)/1.73 sq M
        - 48642-3  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (MDRD)/1.73 sq M among non black population
        - 48643-1  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (MDRD)/1.73 sq M among black population
        - 50044-7  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (MDRD)/1.73 sq M among female population
        - 50210-4  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Cystatin C-based formula/1.73 sq M
        - 50384-7  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (Schwartz)/1.73 sq M
        - 62238-1  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (CKD-EPI)/1.73 sq M
        - 69405-9  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by based on 1.73 sq M
        - 70969-1  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (MDRD)/1.73 sq M among male population
        - 76633-7  # Glomerular filtration rate/1.73 sq M.predicted by Creatinine-based formula (MDRD) in Blood
        - 77147-7  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (MDRD)/1.73 sq M
        - 88293-6  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (CKD-EPI)/1.73 sq M among black population
        - 88294-4  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (CKD-EPI)/1.73 sq M among non black population
        - 94677-2  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine and Cystatin C-based formula (CKD-EPI)/1.73 sq M
        - 98979-8  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine-based formula (CKD-EPI 2021)/1.73 sq M
        - 98980-6  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine and Cystatin C-based formula (CKD-EPI 2021)/1.73 sq M
        - 102097-3  # Glomerular filtration rate [Volume Rate/Area] in Serum, Plasma or Blood by Creatinine, Cystatin C and Urea-based formula (CKiD)/1.73 sq M
    units:
      - names: ['mL/min/{1.73_m2}', mL/min/1.73, mL/min/1.73m, mL/min/1.73 sq m, mL/min per 1.73 m2,
          mL/minute/1.73 m2]
        distinctive: true
      - {names: [mL/min, mL/minute, '']}
  potassium:
    title: Potassium
    codes:
      LOINC:
        - 2823-3  # Potassium [Moles/volume] in Serum or Plasma
        - 6298-4  # Potassium [Moles/volume] in Blood
        - 32713-0  # Potassium [Moles/volume] in Arterial blood
        - 39789-3  # Potassium [Moles/volume] in Venous blood
        - 39790-1  # Potassium [Moles/volume] in Capillary blood
        - 41656-0  # Potassium [Moles/volume] in Mixed venous blood
        - 77142-8  # Potassium [Moles/volume] in Serum, Plasma or Blood
    units:
      - {names: [mmol/L, meq/L, '']}
    maxValue: 15
  inr:
    title: INR
    codes:
      LOINC:
        - 6301-6  # INR in Platelet poor plasma by Coagulation assay
        - 34714-6  # INR in Blood by Coagulation assay
        - 38875-1  # INR in Platelet poor plasma or blood by Coagulation assay
        - 46418-0  # INR in Capillary blood by Coagulation assay
    units:
      - {names: ['{INR}', '{ratio}', '1', '']}
    maxValue: 20
  hba1c:
    title: HbA1c
    codes:
      LOINC:
        - 4548-4  # Hemoglobin A1c/Hemoglobin.total in Blood
        - 4549-2  # Hemoglobin A1c/Hemoglobin.total in Blood by Electrophoresis
        - 17855-8  # Hemoglobin A1c/Hemoglobin.total in Blood by calculation
        - 17856-6  # Hemoglobin A1c/Hemoglobin.total in Blood by HPLC
        - 59261-8  # Hemoglobin A1c/Hemoglobin.total standardized per IFCC-RMP for CDT in Blood
    units:
      - {names: ['%', percent, '%{HbA1c}', '%{Hb}', '% of total Hgb']}
      - {names: [mmol/mol], factor: 0.09148, offset: 2.152}
    maxValue: 25
  ldl:
    title: LDL cholesterol
    codes:
      LOINC: [18262-6, 13457-7, 2089-1]
    units:
      - {names: [mg/dL]}
      - {names: [mmol/L], factor: 38.67}
  weight:
    title: Weight
    codes:
      LOINC:
        - 29463-7  # Body weight
        - 3141-9  # Body weight Measured
        - 8350-1  # Body weight Measured --with clothes
        - 8351-9  # Body weight Measured --without clothes
    units:
      - {names: ['[lb_av]', lb, lbs, pound, pounds]}
      - {names: [kg, kgs, kilogram, kilograms], factor: 2.20462262}
      - {names: [g], factor: 0.00220462262}
      - {names: ['[oz_av]', oz], factor: 0.0625}
  advancedKidneyDisease:
    title: Advanced kidney disease
    codes:
      SNOMED: [431857002, 433146000, 46177005]
      ICD: [N18.4, N18.5, N18.6]
  dialysis:
    title: Kidney failure or dialysis
    codes:
      SNOMED: [46177005]
      ICD: [N18.6, Z99.2]
  diabetes:
    title: Diabetes
    codes:
      SNOMED: [44054006, 46635009, 73211009, 127013003, 422034002, 368581000119106, 90781000119102,
        157141000119108]
      ICD: [E10*, E11*, E13*]
  heartFailure:
    title: Heart failure
    codes:
      SNOMED: [88805009, 84114007, 42343007]
      ICD: [I50*]
  bleeding:
    title: Bleeding
    codes:
      SNOMED: [74474003]
      ICD: [K92.0, K92.1, K92.2]
  cancerOrSickleCell:
    title: Cancer or sickle cell disease
    codes:
      SNOMED: [254637007, 254837009, 424132000, 127040003]
      ICD: [C*, D57.0*, D57.1]
  seizureOrPsychosis:
    title: Seizure or psychiatric disorder
    codes:
      SNOMED: [128613002, 84757009, 58214004]
      ICD: [G40*, F20*, F25*]
  fall:
    title: Fall
    codes:
      SNOMED: [1912002, 217082002, 161898004, 359817006]
      ICD: [Z91.81, R29.6, W0*, W1*, S72.0*, S72.1*, S72.2*]
  hospice:
    title: Hospice care
    codes:
      SNOMED: [385763009, 305336008]
      CPT: [T2042, T2043, T2044, T2045, T2046, G0182]
  palliativeCare:
    title: Palliative care
    include: [hospice]
    codes:
      ICD: [Z51.5]
  inpatientStay:
    title: Inpatient stay
    codes:
      ActCode: [IMP, ACUTE, NONAC]
      SNOMED: [32485007, 308540004]
  inrService:
    title: INR test
    codes:
      CPT: [85610, 93792, 93793, G0248, G0249, G0250]
  hba1cService:
    title: HbA1c test
    codes:
      CPT: [83036, 83037]
  reconciliation:
    title: Medication reconciliation
    codes:
      SNOMED: [430193006]
      CPT: [99495, 99496, 1111F]

rules:
  - id: metformin-renal
    version: 2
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
    version: 2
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
    version: 2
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
    version: 2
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
    version: 2
    title: Opioid with a benzodiazepine
    citations:
      - CDC Clinical Practice Guideline for Prescribing Opioids for Pain (2022), recommendation 11
    needs: [pharmacy, clinic]
    let:
      opioids: opioid.taking(0)
      benzodiazepines: benzodiazepine.taking(30)
    when: >-
      opioids.exists() && benzodiazepines.exists() && age >= 18
      && hospice.events().latest().within(90).isEmpty()
    findings:
      - severity: critical
        summary: Opioid and benzodiazepine together can depress breathing. Review both and offer naloxone.
    supporting:
      - opioids
      - benzodiazepines
      - otherDepressant.taking(30)
    contradicting:
      - cancerOrSickleCell.diagnoses()
      - palliativeCare.events().latest().within(365)
      - opioid.negatedMedications().since(opioids)
      - benzodiazepine.negatedMedications().since(benzodiazepines)

  - id: fall-risk-medication
    version: 2
    title: Fall-risk medication after a fall
    citations:
      - NCQA HEDIS, potentially harmful drug-disease interactions in older adults
    needs: [pharmacy, clinic, claims]
    let:
      drugs: fallRiskDrug.taking(30)
      lastFall: fall.events().latest().within(365)
    when: >-
      lastFall.exists() && drugs.exists() && age >= 65
      && palliativeCare.events().latest().within(365).isEmpty()
    findings:
      - severity: warning
        summary: Fell within a year and takes a drug that raises the risk of falls. Review the drug.
    supporting: [lastFall, drugs]
    contradicting:
      - seizureOrPsychosis.diagnoses()
      - fallRiskDrug.negatedMedications().since(drugs)

  - id: hba1c-overdue
    version: 2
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
    version: 2
    title: Diabetes without a statin
    citations:
      - CMS MIPS quality measure 438, statin therapy
    needs: [pharmacy, clinic, claims]
    let:
      diagnoses: diabetes.diagnoses()
    when: >-
      diagnoses.exists() && !statin.taking(30).exists() && age >= 40 && age <= 75
      && palliativeCare.events().latest().within(365).isEmpty()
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
    version: 2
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
    version: 2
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
    version: 2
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
    version: 2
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
      # Any drug with an ingredient or the code of an allergy.
      - drugClass: drugsAndAllergies.sharingCode(drugsAndAllergies.allergies()).excluding(opioid)
        graceDays: 30
        allergen: drugsAndAllergies.sharingCode(drugClass.takingByAnyRoute(graceDays))
      - drugClass: opioid.sharingCode(drugsAndAllergies.allergies())
        graceDays: 0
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
