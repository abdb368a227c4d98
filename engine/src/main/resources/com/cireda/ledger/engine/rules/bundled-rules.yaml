# The bundled rules. Thresholds, windows and value sets are model-selected, and need clinical review
# before use with patients. docs/rules.md defines the rules; docs/rule-bundles.md, the format; and
# docs/terminology.md has the notices for RxNorm and LOINC content.
format: 2
orderExpiryDays: 3650
unrelated: unrelatedConcept
excludedKeywords: [family history, family hx, FH, FHx, no history, no known, screening, risk, fear]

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
    codes:
      SNOMED: [7034005, 372588000, 372665008, 387207008]
  nsaidOrAspirin:
    include: [nsaid]
    ingredients: {aspirin: 1191}
    codes:
      SNOMED: [387458008]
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
    codes:
      SNOMED: [323389000, 372687004, 372725003, 372836004, 387170002, 764146007]
  sulfonamide:
    ingredients: {mafenide: 6572, silver sulfadiazine: 9793, sulfabenzamide: 37320,
      sulfacetamide: 10169, sulfadiazine: 10171, sulfadimethoxine: 10172, sulfadoxine: 10173,
      sulfamerazine: 10176, sulfamethazine: 10178, sulfamethizole: 10179, sulfamethoxazole: 10180,
      sulfanilamide: 10184, sulfapyridine: 10188, sulfasalazine: 9524, sulfathiazole: 10193,
      sulfisoxazole: 10207}
    codes:
      SNOMED: [74523009, 363528007, 387406002]
  penicillinAllergy:
    title: Penicillin allergy
    include: [penicillin]
    codes:
      RxNorm: [70618]
      SNOMED: [91936005, 294497009, 294499007, 294505008, 294506009, 294515002, 870712009,
        871508005]
      ICD: [Z88.0]
    keywords: [penicillin*, PCN, beta lactam*, benzylpenicillin, phenoxymethylpenicillin,
      flucloxacillin]
    requiredKeywords: [allerg*, hypersensitiv*, anaphyla*, intoleran*, adverse]
  sulfonamideAllergy:
    title: Sulfonamide allergy
    include: [sulfonamide]
    codes:
      SNOMED: [91939003, 294573002, 429239002, 870714005]
      ICD: [Z88.2]
    keywords: [sulfa, sulfonamide*, sulphonamide*, cotrimoxazole]
    requiredKeywords: [allerg*, hypersensitiv*, anaphyla*, intoleran*, adverse]
  nsaidOrAspirinAllergy:
    title: NSAID or aspirin allergy
    include: [nsaidOrAspirin]
    codes:
      SNOMED: [293585002, 293586001, 293610009, 293613006, 293619005, 293620004, 293625009]
      ICD: [Z88.6]
    keywords: [NSAID*, non steroidal, nonsteroidal, salicylate*]
    requiredKeywords: [allerg*, hypersensitiv*, anaphyla*, intoleran*, adverse]
  opioidAllergy:
    title: Opioid allergy
    include: [opioid]
    codes:
      SNOMED: [293597001, 293601001]
      ICD: [Z88.5]
    keywords: [opioid*, opiate*, narcotic*, pethidine]
    requiredKeywords: [allerg*, hypersensitiv*, anaphyla*, intoleran*, adverse]
  statinAllergy:
    title: Statin allergy
    include: [statin]
    keywords: [statin*, HMG CoA, methylglutaryl]
    requiredKeywords: [allerg*, hypersensitiv*, anaphyla*, intoleran*, adverse]
  aceInhibitorAllergy:
    title: ACE inhibitor allergy
    include: [aceInhibitor]
    keywords: [ACE, ACEI, angiotensin converting]
    requiredKeywords: [allerg*, hypersensitiv*, anaphyla*, intoleran*, adverse, angioedema]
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
  # Frequent codes, which then need no display.
  unrelatedConcept:
    include: [nonDrugAllergy]
    codes:
      SNOMED: [
        # Hypertension, lipids, obesity, prediabetes, coronary disease, atrial fibrillation.
        38341003, 59621000, 55822004, 302870006, 162864005, 408512008, 237602007, 15777000, 53741008,
        414545008, 49436004,
        # Anemia, osteoarthritis, osteoporosis, chronic pain, sleep apnea, kidney disease stages 1 to 3.
        271737000, 239872002, 239873007, 64859006, 278860009, 78275009, 431855005, 431856006, 433144002,
        # Sinusitis, pharyngitis, bronchitis, otitis and urinary infection.
        40055000, 444814009, 75498004, 195662009, 43878008, 10509002, 65363002, 197927001,
        # Check-up, examination and follow-up encounters.
        185349003, 162673000, 390906007]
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
    minValue: 0
    maxValue: 300
    keywords: [eGFR*, GFR, glomerular filtration]
    excludedKeywords: [gene, mutation*, receptor]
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
        - 12812-4  # Potassium [Moles/volume] in Serum or Plasma --2nd specimen
        - 12813-2  # Potassium [Moles/volume] in Serum or Plasma --3rd specimen
        - 29349-8  # Potassium [Moles/volume] in Serum or Plasma --post dialysis
        - 51618-7  # Potassium [Moles/volume] in Serum or Plasma --pre dialysis
        - 22760-3  # Potassium [Mass/volume] in Serum or Plasma
        - 75940-7  # Potassium [Mass/volume] in Blood
    units:
      - {names: [mmol/L, meq/L, '']}
    minValue: 1
    maxValue: 15
    keywords: [potassium]
    excludedKeywords: [urine, ur, stool, fluid, dialysate, sweat, saliva, red blood, RBC, erythrocyte*,
      intake, hydroxide]
  inr:
    title: INR
    codes:
      LOINC:
        - 6301-6  # INR in Platelet poor plasma by Coagulation assay
        - 34714-6  # INR in Blood by Coagulation assay
        - 38875-1  # INR in Platelet poor plasma or blood by Coagulation assay
        - 46418-0  # INR in Capillary blood by Coagulation assay
        - 52129-4  # INR in Platelet poor plasma by Coagulation assay --post heparin neutralization
    units:
      - {names: ['{INR}'], distinctive: true}
      - {names: ['{ratio}', '1', '']}
    minValue: 0.3
    maxValue: 30
    keywords: [INR, international normali*]
    excludedKeywords: [goal, target]
  hba1c:
    title: HbA1c
    codes:
      LOINC:
        - 4548-4  # Hemoglobin A1c/Hemoglobin.total in Blood
        - 4549-2  # Hemoglobin A1c/Hemoglobin.total in Blood by Electrophoresis
        - 17855-8  # Hemoglobin A1c/Hemoglobin.total in Blood by calculation
        - 17856-6  # Hemoglobin A1c/Hemoglobin.total in Blood by HPLC
        - 59261-8  # Hemoglobin A1c/Hemoglobin.total standardized per IFCC-RMP for CDT in Blood
        - 62388-4  # Hemoglobin A1c/Hemoglobin.total in Blood by JDS/JSCC protocol
        - 71875-9  # Hemoglobin A1c/Hemoglobin.total [Pure mass fraction] in Blood
        - 96595-4  # Hemoglobin A1c/Hemoglobin.total in DBS
    units:
      - {names: ['%', percent, '%{Hb}', '% of total Hgb']}
      - {names: ['%{HbA1c}'], distinctive: true}
      - {names: [mmol/mol], factor: 0.09148, offset: 2.152}
    minValue: 2.5
    maxValue: 25
    keywords: [A1c, HbA1c, HgbA1c, glycohemoglobin, glycated hemoglobin, glycosylated hemoglobin]
    excludedKeywords: [goal, target, glucose]
  ldl:
    title: LDL cholesterol
    codes:
      LOINC: [18262-6, 13457-7, 2089-1]
    units:
      - {names: [mg/dL]}
      - {names: [mmol/L], factor: 38.67}
    maxValue: 2000
  weight:
    title: Weight
    codes:
      LOINC:
        - 29463-7  # Body weight
        - 3141-9  # Body weight Measured
        - 8350-1  # Body weight Measured --with clothes
        - 8351-9  # Body weight Measured --without clothes
        - 3142-7  # Body weight Stated
    units:
      - {names: ['[lb_av]', lb, lbs, pound, pounds], distinctive: true}
      - {names: [kg, kgs, kilogram, kilograms], factor: 2.20462262, distinctive: true}
      - {names: [g], factor: 0.00220462262}
      - {names: ['[oz_av]', oz], factor: 0.0625}
    minValue: 0.5
    maxValue: 1500
    keywords: [weight]
    excludedKeywords: [ideal, target, goal, dry, usual, birth, fetal, pregnancy, dosing,
      calculation, gain, loss, difference, change, percentile, for length, specimen, stone, fat, lean, muscle,
      bone, water, strength]
  advancedKidneyDisease:
    title: Advanced kidney disease
    codes:
      SNOMED: [46177005, 236434000, 236435004, 236436003, 431857002, 433146000, 714152005,
        714153000, 711000119100, 721000119107, 90771000119100, 90791000119104, 129151000119102,
        129161000119100]
      ICD: [N18.4, N18.5, N18.6, I12.0, I13.11, I13.2]
  dialysis:
    title: Kidney failure or dialysis
    codes:
      SNOMED: [46177005, 105502003, 236435004, 428937001, 428982002, 429075005, 443143006,
        443596009, 714152005, 90771000119100, 90791000119104,
        # Procedures.
        71192002, 108241001, 265764009, 302497006]
      ICD: [N18.6, Z99.2, Z49*, Z91.15*, Z91.A5*, I95.3]
      CPT: [90935, 90937, 90945, 90947, 90999]
    keywords: [dialysis, hemodialysis, haemodialysis, end stage renal, end stage kidney, ESRD]
  diabetes:
    title: Diabetes
    codes:
      SNOMED: [2751001, 4855003, 5368009, 5969009, 8801005, 11530004, 23045005, 28032008, 42954008,
        43959009, 44054006, 46635009, 49455004, 50620007, 51002006, 59079001, 59276001, 73211009,
        74627003, 75524006, 75682002, 81531005, 111552007, 127012008, 127013003, 190330002,
        190331003, 190368000, 190372001, 190389009, 190390000, 190416008, 190447002, 199229001,
        199230006, 230572002, 237599002, 237601000, 237604008, 237627000, 237633009, 268519009,
        280137006, 312903003, 312904009, 312905005, 312912001, 313435000, 313436004, 314537004,
        314771006, 314772004, 314893005, 314902007, 314903002, 314904008, 359642000, 371087003,
        390834004, 395204000, 420270002, 420279001, 420422005, 420756003, 420789003, 420868002,
        421326000, 421468001, 421750000, 421893009, 421895002, 422014003, 422034002, 422099009,
        424736006, 426705001, 426875007, 427089005, 428007007, 443694000, 444073006, 445353002,
        609561005, 609562003, 609563008, 609564002, 609565001, 609566000, 609567009, 609568004,
        609569007, 609570008, 609571007, 609572000, 609573005, 609574004, 609576002, 609577006,
        609578001, 703136005, 703137001, 703138006, 713702000, 713703005, 713704004, 713705003,
        713706002, 737212004, 870528001, 890171006, 711000119100, 721000119107, 731000119105,
        741000119101, 751000119104, 771000119108, 1481000119100, 1501000119109, 1521000119100,
        1551000119108, 31321000119102, 60951000119105, 90771000119100, 90781000119102,
        90791000119104, 97331000119101, 105401000119101, 120731000119103, 157141000119108,
        367991000119101, 368051000119109, 368581000119106]
      ICD: [E08*, E09*, E10*, E11*, E13*, E14*, O24.0*, O24.1*, O24.3*, O24.8*]
    keywords: [diabet*, IDDM, NIDDM, T1DM, T2DM]
    excludedKeywords: [insipidus, gestational, pre diabet*, non diabet*, diabetic mother, maternal]
  heartFailure:
    title: Heart failure
    codes:
      SNOMED: [364006, 5148006, 5375005, 10091002, 10335000, 10633002, 25544003, 42343007, 43736008,
        44313006, 46113002, 48447003, 56675007, 66989003, 74960003, 80479009, 82523003, 83105008,
        84114007, 85232009, 88805009, 92506005, 111283005, 128404006, 194767001, 194779001,
        194781004, 195111005, 195112003, 195114002, 233924009, 314206003, 359617009, 367363000,
        417996009, 418304008, 424404003, 426012001, 426263006, 426611007, 441481004, 441530006,
        443253003, 443254009, 443343001, 443344007, 446221000, 471880001, 698296002, 698594003,
        703272007, 703273002, 703274008, 703275009, 703276005, 717840005, 788950000, 7411000175102,
        15781000119107, 23341000119109, 67431000119105, 67441000119101, 101281000119107,
        120851000119104, 120861000119102, 120871000119108, 120881000119106, 120891000119109,
        153931000119109, 153941000119100, 153951000119103, 15629541000119106, 15629591000119103,
        15629641000119107, 16838951000119100]
      ICD: [I50*, I09.81, I11.0, I13.0, I13.2, I97.13*]
    keywords: [heart failure, cardiac failure, ventricular failure, cardiac insufficiency, CHF,
      HFrEF, HFpEF, HFmrEF]
    excludedKeywords: [without heart failure, without congestive]
  # Gastrointestinal, intracranial and other major bleeding.
  bleeding:
    title: Bleeding
    codes:
      SNOMED: [1386000, 2367005, 2901004, 8765009, 12063002, 12274003, 12847006, 15238002, 15902003,
        17709002, 21454007, 24807004, 25349007, 27719009, 35265002, 35486000, 37372002, 38938002,
        46523000, 47064007, 48974009, 55746001, 61401005, 62341002, 62838000, 63954007, 64121000,
        68162000, 74341002, 74474003, 76078009, 81142005, 81387001, 81518000, 83628005, 85521005,
        86895006, 87763006, 89748001, 95453001, 95531001, 95533003, 95540002, 109558001, 230706003,
        266464001, 274100004, 275551007, 307296008, 307297004, 405729008, 414663001, 712510007]
      ICD: [I85.01, I85.11, K20.81, K20.91, K21.01, K22.11, K25.0, K25.2, K25.4, K25.6, K26.0,
        K26.2, K26.4, K26.6, K27.0, K27.2, K27.4, K27.6, K28.0, K28.2, K28.4, K28.6, K29.01, K29.21,
        K29.31, K29.41, K29.51, K29.61, K29.71, K29.81, K29.91, K31.811, K50.011, K50.111, K50.811,
        K50.911, K51.011, K51.211, K51.311, K51.411, K51.511, K51.811, K51.911, K55.21, K57.01,
        K57.11, K57.13, K57.21, K57.31, K57.33, K57.41, K57.51, K57.53, K57.81, K57.91, K57.93,
        K62.5, K92.0, K92.1, K92.2, K22.6, K31.82, K63.81, K66.1, K94.01, K94.11, K94.21, K94.31,
        I60*, I61*, I62*, I69.0*, I69.1*, I69.2*, S06.34*, S06.35*, S06.36*, S06.4*, S06.5*, S06.6*,
        D62, D68.32, I23.0, I31.2, J94.2, M25.0*, H43.1*, R04.2, R04.89, R04.9, R58, S06.37*,
        S06.38*]
    keywords: [bleed*, hemorrhage, haemorrhage, hematemesis, melena, hematochezia,
      subdural hematoma, hemorrhagic stroke]
    excludedKeywords: [without bleeding, without hemorrhage, without haemorrhage, conjunctival,
      subconjunctival, gums, gingival, menstrual, intermenstrual, splinter, bleeding time]
  cancerOrSickleCell:
    title: Cancer or sickle cell disease
    codes:
      SNOMED: [93143009, 109989006, 118600007, 127040003, 128462008, 254632001, 254637007,
        254837009, 363346000, 363358000, 363406005, 363418001, 399068003, 417357006, 417425009,
        424132000]
      ICD: [C*, D57.0*, D57.1, D57.2*, D57.4*, D57.8*]
  seizureOrPsychosis:
    title: Seizure or psychiatric disorder
    codes:
      SNOMED: [58214004, 64905009, 68890003, 69322001, 84757009, 128613002]
      ICD: [G40*, F06.0, F06.2, F20*, F22, F23, F24, F25*, F28, F29, F32.3, F33.3]
  fall:
    title: Fall
    codes:
      SNOMED: [1912002, 5913000, 14047009, 17886000, 20902002, 33036003, 44188002, 48015001,
        56307009, 60594001, 74541001, 83468000, 90619006, 90639005, 127287001, 161898004, 217082002,
        217083007, 217088003, 217090002, 217092005, 217093000, 217094006, 217142006, 217154006,
        217155007, 217156008, 217157004, 217173005, 242389003, 242390007, 242391006, 242392004,
        242394003, 242395002, 242396001, 242398000, 242399008, 242400001, 242401002, 242402009,
        242413007, 242415000, 242417008, 242419006, 249995008, 263225007, 269699007, 274918000,
        274919008, 279992002, 298344006, 359817006, 404911003, 404912005, 408561005, 414190009,
        427849003, 428942009, 429012000, 429482004, 429621003, 700097003, 713397003,
        435901000124102]
      ICD: [Z91.81, R29.6, W0*, W1*, V00.811*, V00.831*, S72.0*, S72.1*, S72.2*, M80.05*, M80.85*,
        M97.0*]
    keywords: [fall, falls, falling, fell, hip fracture, fracture of hip, fracture of neck of femur,
      femoral neck fracture, intertrochanteric fracture, subtrochanteric fracture]
    excludedKeywords: [asleep, falling object, hair, does not fall, no falls, prevention, education,
      assessment]
  hospice:
    title: Hospice care
    codes:
      SNOMED: [183919006, 183920000, 183921001, 305336008, 305911006, 385763009, 385765002]
      CPT: [T2042, T2043, T2044, T2045, T2046, G0182, 99377, 99378, S9126, Q5003, Q5004, Q5005,
        Q5006, Q5007, Q5008, Q5010, G9473, G9474, G9475, G9476, G9477, G9478, G9479]
    keywords: [hospice]
    excludedKeywords: [referral, discharge*, declined, education]
  palliativeCare:
    title: Palliative care
    include: [hospice]
    codes:
      SNOMED: [103735009, 305284002, 305381007, 305686008, 305824005, 441874000]
      ICD: [Z51.5]
      CPT: [G9054]
    keywords: [hospice, palliative care]
    excludedKeywords: [referral, discharge*, declined, education]
  inpatientStay:
    title: Inpatient stay
    codes:
      ActCode: [IMP, ACUTE, NONAC]
      SNOMED: [417005, 8715000, 32485007, 183452005, 305342007, 305351004, 308540004]
    keywords: [inpatient, hospital admission, admission to hospital, hospitalization,
      admission to ward, admission to intensive]
    excludedKeywords: [observation, day hospital]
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
    keywords: [medication reconciliation, medicines reconciliation]
    excludedKeywords: [declined, not done]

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
    version: 4
    title: Anticoagulant with a systemic NSAID
    citations:
      - HL7 Potential Drug-Drug Interaction CDS guide, warfarin and NSAIDs
    needs: [pharmacy, clinic, home]
    let:
      anticoagulants: anticoagulant.taking(30)
      nsaids: nsaid.taking(30)
      bleeds: bleeding.events().overlapping(365)
      diagnoses: bleeding.diagnoses()
      steroids: corticosteroid.taking(30)
      inhibitors: protonPumpInhibitor.taking(30)
    when: anticoagulants.exists() && nsaids.exists()
    findings:
      - when: "!bleeds.isEmpty() || !steroids.isEmpty() || age > 65"
        severity: critical
        summary: Anticoagulant and NSAID with further bleeding risk. Ask the prescriber to stop the NSAID.
      - severity: warning
        summary: Anticoagulant and NSAID together raise the risk of bleeding. Consider another analgesic.
    supporting:
      - anticoagulants
      - nsaids
      - "diagnoses.isEmpty() ? bleeds.latest() : diagnoses"
      - steroids
      - protonPumpInhibitor.negatedMedications().since(inhibitors)
    contradicting:
      - inhibitors
      - anticoagulant.negatedMedications().since(anticoagulants)
      - nsaid.negatedMedications().since(nsaids)

  - id: inr-overdue
    version: 3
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
      - inpatientStay.events().overlapping(56)
      - warfarin.negatedMedications().since(drugs)

  - id: opioid-benzodiazepine
    version: 3
    title: Opioid with a benzodiazepine
    citations:
      - CDC Clinical Practice Guideline for Prescribing Opioids for Pain (2022), recommendation 11
    needs: [pharmacy, clinic]
    let:
      opioids: opioid.taking(0)
      benzodiazepines: benzodiazepine.taking(30)
    when: >-
      opioids.exists() && benzodiazepines.exists() && age >= 18
      && hospice.events().overlapping(90).exceptOpenOlderThan(365).isEmpty()
    findings:
      - severity: critical
        summary: Opioid and benzodiazepine together can depress breathing. Review both and offer naloxone.
    supporting:
      - opioids
      - benzodiazepines
      - otherDepressant.taking(30)
    contradicting:
      - cancerOrSickleCell.diagnoses()
      - palliativeCare.events().overlapping(365).latest()
      - opioid.negatedMedications().since(opioids)
      - benzodiazepine.negatedMedications().since(benzodiazepines)

  - id: fall-risk-medication
    version: 3
    title: Fall-risk medication after a fall
    citations:
      - NCQA HEDIS, potentially harmful drug-disease interactions in older adults
    needs: [pharmacy, clinic, claims]
    let:
      drugs: fallRiskDrug.taking(30)
      lastFall: fall.events().latest().within(365)
    when: >-
      lastFall.exists() && drugs.exists() && age >= 65
      && palliativeCare.events().overlapping(365).exceptOpenOlderThan(365).isEmpty()
    findings:
      - severity: warning
        summary: Fell within a year and takes a drug that raises the risk of falls. Review the drug.
    supporting: [lastFall, drugs]
    contradicting:
      - seizureOrPsychosis.diagnoses()
      - palliativeCare.events().overlapping(365).latest()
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
    version: 4
    title: Diabetes without a statin
    citations:
      - CMS MIPS quality measure 438, statin therapy
    needs: [pharmacy, clinic, claims]
    let:
      diagnoses: diabetes.diagnoses()
    when: >-
      diagnoses.exists() && !statin.taking(30).exists() && age >= 40 && age <= 75
      && palliativeCare.events().overlapping(365).exceptOpenOlderThan(365).isEmpty()
      && statinAllergy.allergies().isEmpty() && dialysis.events().overlapping(365).isEmpty()
    findings:
      - severity: info
        summary: Diabetes at age 40 to 75 with no current statin. Discuss statin therapy.
    supporting:
      - diagnoses
      - ldl.results().latest().within(365).atLeast(70.0)
    contradicting:
      - diabetes.negated()
      - palliativeCare.events().overlapping(365).latest()

  - id: refill-gap
    version: 3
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
      - inpatientStay.events().overlapping(180)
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
    version: 3
    title: Current drug matches an allergy
    citations:
      - 45 CFR 170.315(a)(4), drug-allergy interaction checks
    needs: [clinic, pharmacy]
    forEach:
      - {allergen: penicillinAllergy, drugClass: penicillin, graceDays: 30}
      - {allergen: sulfonamideAllergy, drugClass: sulfonamide, graceDays: 30}
      - {allergen: nsaidOrAspirinAllergy, drugClass: nsaidOrAspirin, graceDays: 30}
      - {allergen: opioidAllergy, drugClass: opioid, graceDays: 0}
      - {allergen: statinAllergy, drugClass: statin, graceDays: 30}
      - {allergen: aceInhibitorAllergy, drugClass: aceInhibitor, graceDays: 30}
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
