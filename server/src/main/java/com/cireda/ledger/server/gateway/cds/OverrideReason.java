package com.cireda.ledger.server.gateway.cds;

import com.cireda.ledger.server.gateway.json.JsonWriter;
import java.io.IOException;

/** The reasons that a card offers for its dismissal. */
enum OverrideReason {
  BENEFIT_OUTWEIGHS_RISK("The benefit outweighs the risk"),
  PRESCRIBER_AWARE("The prescriber is aware"),
  PATIENT_DECLINED("The patient declined"),
  DATA_INCORRECT("The data is incorrect"),
  OTHER("Another reason");

  private final String display;

  OverrideReason(String display) {
    this.display = display;
  }

  static void writeCoding(JsonWriter json, OverrideReason reason) throws IOException {
    json.put("system", "urn:cireda:override-reason");
    json.put("code", reason);
    json.put("display", reason.display);
  }
}
