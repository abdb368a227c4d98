package com.cireda.ledger.server.gateway.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.json.Times;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObservationJsonTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String ROW =
      """
      {"patientId": "L-17", "recordId": "res-9", "revision": 2, "status": "active", "type": "lab",
       "system": "http://loinc.org", "code": "33914-3", "value": 24, "unit": "mL/min",
       "validFrom": "2027-01-05T09:00:00Z"}\
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{\"value\": 6.25, \"comparator\": \"<=\", \"validTo\": \"2027-01-05T09:00:00.250Z\"}",
        "{\"value\": \"positive\", \"negated\": true, \"display\": \"<b>\\\"é😀\\\"</b>\\n\"}",
        "{\"type\": \"medicationDispense\", \"daysSupply\": 0, \"qualifiers\": [\"a\", \"b\"]}",
        "{\"validFrom\": \"1931\", \"validTo\": \"9999-12-31\"}",
        "{\"reissueRevision\": 9}",
        "{\"status\": \"retracted\", \"prefix\": true}",
        "{\"validFrom\": \"1969-12-31T23:59:59.000001Z\", \"revision\": 9007199254740993}"
      })
  void writesObservationBackAsSent(String changes) throws IOException {
    ObjectNode row = changeRow(changes);
    assertThat(roundTrip(row)).isEqualTo(row);
  }

  @Test
  void escapesCodePointsThatASignedPayloadMustNotHold() throws IOException {
    OutputBuffer output = new OutputBuffer(64);
    JsonWriter.writeDocument(output, json -> json.put("a", "é" + (char) 0x378 + "😀"));
    assertThat(output.toString(UTF_8)).isEqualTo("{\"a\":\"é\\u0378\\ud83d\\ude00\"}");
  }

  @Test
  void acceptsMinimalRetraction() throws IOException {
    JsonNode row =
        MAPPER.readTree(
            "{\"patientId\": \"p\", \"recordId\": \"r\", \"revision\": 0, \"status\": \"retracted\"}");
    assertThat(roundTrip(row)).isEqualTo(row);
  }

  @Test
  void readsPartialDatesInSourceTimeZone() throws IOException {
    Fact fact =
        decodeRows(changeRow("{\"validFrom\": \"2026-03\", \"validTo\": \"2026-03\"}")).getFirst();
    assertThat(fact.getValidFrom()).isEqualTo(Times.parseTime("2026-03-01T00:00:00-06:00"));
    assertThat(fact.getValidTo()).isEqualTo(Times.parseTime("2026-04-01T00:00:00-05:00"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          patientId  | ""
          patientId  | 17
          patientId  | "."
          patientId  | "a\\u0000b"
          recordId   | null
          revision   | -1
          revision   | 1.5
          revision   | 99999999999999999999
          status     | "deleted"
          type       | "Lab"
          code       | {}
          value      | [1]
          display    | "\\ud83d"
          validFrom  | null
          validFrom  | "2027-02-30"
          validFrom  | "2027-13"
          validFrom  | ""
          validFrom  | "01/05/2027"
          validFrom  | "2027-01-05T09:00:00"
          validFrom  | "2027-01-05T25:00:00Z"
          prefix     | true
          reissueRevision | 1
          groupPrefix | "other"
          validTo    | "2027-01-04T09:00:00Z"
          validTo    | "9999-12-31T23:59:59-05:00"
          comparator | "<>"
          negated    | "true"
          negate     | true
          """)
  void namesRowAndFieldOfMalformedValue(String field, String value) throws IOException {
    ObjectNode malformed = changeRow("{\"" + field + "\": " + value + "}");
    assertThatThrownBy(() -> decodeRows(changeRow("{}"), malformed))
        .hasMessageStartingWith("invalidRequest: observations[1]." + field + " ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{",
        "{\"observations\": [{\"code\": \"a\", \"code\": \"b\"}]}",
        "{\"observations\": [{\"value\": NaN}]}"
      })
  void refusesMalformedJson(String body) {
    assertThatThrownBy(
            () -> ObservationJson.decodeBatch(body.getBytes(UTF_8), "lab-1", ZoneOffset.UTC))
        .hasMessageStartingWith("malformedJson");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "null",
        "{}",
        "{\"observations\": []} {}",
        "{\"observations\": [{\"value\": 1e999}]}"
      })
  void refusesBodyOfAnotherShape(String body) {
    assertThatThrownBy(
            () -> ObservationJson.decodeBatch(body.getBytes(UTF_8), "lab-1", ZoneOffset.UTC))
        .hasMessageStartingWith("invalidRequest");
  }

  @Test
  void refusesOneRowPastTheLimit() throws IOException {
    JsonNode[] rows =
        Collections.nCopies(ObservationJson.MAX_ROW_COUNT + 1, changeRow("{}"))
            .toArray(JsonNode[]::new);
    assertThat(decodeRows(Arrays.copyOf(rows, rows.length - 1))).hasSize(rows.length - 1);
    assertThatThrownBy(() -> decodeRows(rows))
        .hasMessage("requestTooLarge: observations must have at most 10000 elements");
  }

  private static ObjectNode changeRow(String changes) throws IOException {
    return ((ObjectNode) MAPPER.readTree(ROW)).setAll((ObjectNode) MAPPER.readTree(changes));
  }

  private static List<Fact> decodeRows(JsonNode... rows) throws IOException {
    byte[] body = MAPPER.writeValueAsBytes(Map.of("observations", rows));
    return ObservationJson.decodeBatch(body, "lab-1", ZoneId.of("America/Chicago")).facts();
  }

  private static JsonNode roundTrip(JsonNode row) throws IOException {
    Fact fact = decodeRows(row).getFirst();
    OutputBuffer output = new OutputBuffer(256);
    JsonWriter.writeDocument(output, json -> FactJson.writeFact(json, fact));
    return ((ObjectNode) MAPPER.readTree(output.toByteArray()))
        .remove(List.of("sourceId", "systemTime"));
  }
}
