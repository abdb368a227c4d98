# The mapping of sources that have none of their own. docs/feeds.md describes the format.

# RIF's ICD version codes.
systems: {"0": ICD-10-CM, "9": I9}

layouts:
  # Columns named after the fields of an observation in the HTTP API.
  - name: observations
    patientId: $patientId
    recordId: $recordId
    revision: $revision?
    actions:
      $status?: {"": original, active: original, retracted: cancellation}
    facts:
      - type: $type
        system: $system
        code: $code
        validFrom: $validFrom
        validTo: $validTo?
        display: $display?
        value: $value?
        unit: $unit?
        comparator: $comparator?
        daysSupply: $daysSupply?
        quantity: $quantity?
        route: $route?
        negated: $negated?
        qualifiers: $qualifiers?
        disposition: $disposition?
        directions: $directions?
        prescriber: $prescriber?
        details: $details?
        securityLabels: $securityLabels?

  - name: rif-beneficiary
    patientId: $BENE_ID
    revisedAt: $RFRNC_YR?
    patient:
      name: [$BENE_GVN_NAME, $BENE_SRNM_NAME]
      birthDate: $BENE_BIRTH_DT
      sex: $BENE_SEX_IDENT_CD
      deceasedAt: $DEATH_DT?
      medicareNumber: $MBI_NUM?

  # PD_DT is optional in this file, so the action alone orders the versions of an event.
  - name: rif-pde
    patientId: $BENE_ID
    recordId: [pde, $PDE_ID]
    actions:
      $DML_IND?: {INSERT: original, UPDATE: adjustment, DELETE: cancellation}
      $FINAL_ACTION?: {F: original, "N": cancellation}
      $ADJSTMT_DLTN_CD?: {"": original, A: adjustment, R: adjustment, D: cancellation}
    facts:
      - {type: medicationDispense, code: $PROD_SRVC_ID, system: NDC, validFrom: $SRVC_DT, daysSupply: $DAYS_SUPLY_NUM}

  - name: rif-inpatient
    patientId: $BENE_ID
    recordId: $CLM_ID
    lineId: $CLM_LINE_NUM
    revisedAt: $NCH_WKLY_PROC_DT
    actions:
      $DML_IND?: {INSERT: original, UPDATE: adjustment, DELETE: cancellation}
      $FINAL_ACTION?: {F: original, "N": cancellation}
    facts:
      - {type: claim, code: "$PRNCPAL_DGNS_CD", system: "$PRNCPAL_DGNS_VRSN_CD", validFrom: $CLM_FROM_DT}
      - {type: claim, code: "$ICD_DGNS_CD#", system: "$ICD_DGNS_VRSN_CD#", validFrom: $CLM_FROM_DT}
      - {type: claim, code: "$ICD_DGNS_E_CD#", system: "$ICD_DGNS_E_VRSN_CD#", validFrom: $CLM_FROM_DT}
      - {type: claim, code: "$FST_DGNS_E_CD?", system: "$FST_DGNS_E_VRSN_CD?", validFrom: $CLM_FROM_DT}
      - {type: claim, code: $HCPCS_CD, system: HCPCS, validFrom: $CLM_FROM_DT, perLine: true,
         modifiers: ["$HCPCS_1ST_MDFR_CD?", "$HCPCS_2ND_MDFR_CD?", "$HCPCS_3RD_MDFR_CD?", "$HCPCS_4TH_MDFR_CD?"]}
      - {type: encounter, code: IMP, system: ActCode, validFrom: $CLM_ADMSN_DT, validTo: $NCH_BENE_DSCHRG_DT,
         disposition: "$PTNT_DSCHRG_STUS_CD?"}

  # Outpatient, home health and other institutional claims.
  - name: rif-institutional
    patientId: $BENE_ID
    recordId: $CLM_ID
    lineId: $CLM_LINE_NUM
    revisedAt: $NCH_WKLY_PROC_DT
    actions:
      $DML_IND?: {INSERT: original, UPDATE: adjustment, DELETE: cancellation}
      $FINAL_ACTION?: {F: original, "N": cancellation}
    facts:
      - {type: claim, code: "$PRNCPAL_DGNS_CD", system: "$PRNCPAL_DGNS_VRSN_CD", validFrom: $CLM_FROM_DT}
      - {type: claim, code: "$ICD_DGNS_CD#", system: "$ICD_DGNS_VRSN_CD#", validFrom: $CLM_FROM_DT}
      - {type: claim, code: "$ICD_DGNS_E_CD#", system: "$ICD_DGNS_E_VRSN_CD#", validFrom: $CLM_FROM_DT}
      - {type: claim, code: "$FST_DGNS_E_CD?", system: "$FST_DGNS_E_VRSN_CD?", validFrom: $CLM_FROM_DT}
      - {type: claim, code: $HCPCS_CD, system: HCPCS, validFrom: $CLM_FROM_DT, perLine: true,
         modifiers: ["$HCPCS_1ST_MDFR_CD?", "$HCPCS_2ND_MDFR_CD?", "$HCPCS_3RD_MDFR_CD?", "$HCPCS_4TH_MDFR_CD?"]}

  - name: rif-carrier
    patientId: $BENE_ID
    recordId: $CLM_ID
    lineId: $LINE_NUM
    revisedAt: $NCH_WKLY_PROC_DT
    actions:
      $DML_IND?: {INSERT: original, UPDATE: adjustment, DELETE: cancellation}
      $FINAL_ACTION?: {F: original, "N": cancellation}
    facts:
      - {type: claim, code: "$PRNCPAL_DGNS_CD", system: "$PRNCPAL_DGNS_VRSN_CD", validFrom: $CLM_FROM_DT}
      - {type: claim, code: "$ICD_DGNS_CD#", system: "$ICD_DGNS_VRSN_CD#", validFrom: $CLM_FROM_DT}
      - {type: claim, code: $HCPCS_CD, system: HCPCS, validFrom: $LINE_1ST_EXPNS_DT, perLine: true,
         modifiers: ["$HCPCS_1ST_MDFR_CD?", "$HCPCS_2ND_MDFR_CD?", "$HCPCS_3RD_MDFR_CD?", "$HCPCS_4TH_MDFR_CD?"]}
