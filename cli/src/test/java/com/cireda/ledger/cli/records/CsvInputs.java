package com.cireda.ledger.cli.records;

import com.cireda.ledger.cli.records.Event.Action;
import com.cireda.ledger.cli.records.RecordModel.State;

/** Formats a record's state as one row of a delimited file. */
final class CsvInputs {
  static final String OBSERVATION_HEADER =
      "patientId,recordId,revision,status,type,system,code,validFrom,unit,value\n";
  static final String FILL_HEADER = "Member,Claim,Processed,Transaction,Drug,Filled,Days\n";
  static final String CARRIER_HEADER =
      "BENE_ID,CLM_ID,DML_IND,NCH_WKLY_PROC_DT,LINE_NUM,HCPCS_CD,ICD_DGNS_CD1,ICD_DGNS_VRSN_CD1,PRNCPAL_DGNS_CD,PRNCPAL_DGNS_VRSN_CD,CLM_FROM_DT,LINE_1ST_EXPNS_DT\n";
  static final String FILL_MAPPING =
      """
      layouts:
        - name: fills
          patientId: $Member
          recordId: $Claim
          revisedAt: $Processed
          actions: {$Transaction: {B1: original, B3: adjustment, B2: cancellation}}
          facts:
            - {type: medicationDispense, system: RXNORM, code: $Drug, validFrom: $Filled, daysSupply: $Days}
      """;

  private CsvInputs() {}

  static String formatResult(State state) {
    return "$patient,$number,%d,%s,lab,LOINC,%s,%s,mL/min,%d\n"
        .formatted(
            state.time().getEpochSecond(),
            state.action() == Action.WITHDRAW ? "retracted" : "active",
            RecordKind.EGFR,
            state.start(),
            RecordKind.getValue(state));
  }

  static String formatFill(State state) {
    String transaction =
        switch (state.action()) {
          case ISSUE -> "B1";
          case WITHDRAW -> "B2";
          default -> "B3";
        };
    return "$patient,$number,%s,%s,%s,%s,30\n"
        .formatted(state.time(), transaction, RecordKind.getDrug(state), state.start());
  }
}
