package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;

/** Writes a rule id as its number in a fixed table, or else as zero and its text. */
final class RuleIds {
  /** Part of the storage format: any change, even an addition, changes what entries write. */
  private static final List<String> TABLE =
      List.of(
          "metformin-renal",
          "hyperkalemia-raas",
          "anticoagulant-nsaid",
          "inr-overdue",
          "opioid-benzodiazepine",
          "fall-risk-medication",
          "hba1c-overdue",
          "statin-gap",
          "refill-gap",
          "heart-failure-weight",
          "discharge-reconciliation",
          "drug-allergy");

  private static final Map<String, Integer> NUMBERS =
      Maps.toMap(TABLE, id -> TABLE.indexOf(id) + 1);

  private static final String[] IDS = TABLE.toArray(String[]::new);

  private RuleIds() {}

  static void writeId(String ruleId, WireWriter output) {
    int number = findNumber(ruleId);
    output.appendVarint(number);
    if (number == 0) {
      output.appendDelimited(ByteSpan.ofText(ruleId));
    }
  }

  static String readId(WireReader input) {
    int number = (int) input.readVarint();
    return number == 0 ? input.readBytes().decodeText() : IDS[number - 1];
  }

  @SuppressWarnings("ReferenceEquality") // Most ids come from readId, and need no hashing.
  private static int findNumber(String ruleId) {
    for (int index = 0; index < IDS.length; index++) {
      if (IDS[index] == ruleId) {
        return index + 1;
      }
    }
    return NUMBERS.getOrDefault(ruleId, 0);
  }
}
