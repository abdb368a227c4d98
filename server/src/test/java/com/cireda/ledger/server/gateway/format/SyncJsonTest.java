package com.cireda.ledger.server.gateway.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.server.gateway.json.Texts;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SyncJsonTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Test
  void keepsUnknownFieldsWithoutInterpretingThem() throws IOException {
    Action action =
        decodeActions(createAction(1, "{\"signedBy\": {\"sequence\": [7]}}")).getFirst();
    assertThat(action.toBuilder().clearExtraFields().build())
        .isEqualTo(decodeActions(createAction(1, "{}")).getFirst());
    assertThat(action.getExtraFields(0).getValue()).isEqualTo("{\"sequence\":[7]}");
    assertThat(action.getInvalidCause()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kind                  | "approve"           | kind cannot be "approve"
          kind                  | {"a": [{"b": 1}]}   | kind cannot be {"a":[{"b":1}]}
          kind                  | null                | kind is missing
          memberId              | 17                  | memberId cannot be 17
          packageId             | ""                  | packageId cannot be ""
          recommendationVersion | "3"                 | recommendationVersion cannot be "3"
          recommendationVersion | 4294967299          | recommendationVersion cannot be 4294967299
          occurredAt            | "yesterday"         | occurredAt cannot be "yesterday"
          note                  | "\\ud83d"           | note cannot be "?"
          """)
  void marksMalformedActionInvalidAndReadsOn(String field, String value, String expectedCause)
      throws IOException {
    List<Action> actions =
        decodeActions(createAction(1, "{\"" + field + "\": " + value + "}"), createAction(2, "{}"));
    assertThat(actions).extracting(Action::getSequence).containsExactly(1L, 2L);
    assertThat(actions).extracting(Action::getInvalidCause).containsExactly(expectedCause, "");
  }

  @Test
  void unpairedSurrogateInAFieldNameDoesNotFailOtherActions() throws IOException {
    JsonNode malformed =
        ((ObjectNode) createAction(1, "{}")).put(String.valueOf(Character.MIN_HIGH_SURROGATE), 1);
    byte[] body =
        MAPPER.writeValueAsBytes(Map.of("actions", List.of(malformed, createAction(2, "{}"))));

    assertThatCode(() -> SyncJson.decodeRequest(body)).doesNotThrowAnyException();
    assertThat(SyncJson.decodeRequest(body).actions())
        .extracting(Action::getSequence)
        .containsExactly(1L, 2L);
  }

  @Test
  void replacesOnlyUnpairedSurrogatesAndOnlyInFieldNames() {
    String body =
        """
        {"actions": [{"sequence": 1, "#ud800" : 1, "#udc00#"": 2, "#ud83d#ud83d#ude00": 3, "##ud800": "#ud800"}]}
        """
            .replace('#', '\\');
    assertThat(
            SyncJson.decodeRequest(body.getBytes(UTF_8)).actions().getFirst().getExtraFieldsList())
        .map(field -> field.getName() + "=" + field.getValue())
        .containsExactly("?ud800=1", "?udc00\"=2", "?ud83d😀=3", "\\ud800=?");
  }

  @Test
  void distinguishesOversizedNotesWithoutStoringThem() throws IOException {
    String prefix = "{\"note\": \"" + "x".repeat(Texts.MAX_NOTE_BYTES);
    List<Action> actions =
        decodeActions(createAction(1, prefix + "a\"}"), createAction(1, prefix + "b\"}"));
    assertThat(actions)
        .doesNotHaveDuplicates()
        .allMatch(action -> action.getSerializedSize() < 1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1", "1.5", "\"1\"", "null", "9223372036854775808"})
  void refusesRequestWithMalformedSequence(String sequence) {
    assertThatThrownBy(() ->
            decodeActions(
                createAction(1, "{}"), createAction(2, "{\"sequence\": " + sequence + "}")))
        .hasMessageStartingWith("invalidRequest: actions[1].sequence ");
  }

  private static JsonNode createAction(long sequence, String changes) throws IOException {
    return MAPPER
        .createObjectNode()
        .put("memberId", "m-1")
        .put("packageId", "p-1")
        .put("recommendationId", "m-1:statin-gap")
        .put("recommendationVersion", 3)
        .put("kind", "accept")
        .put("occurredAt", "2027-01-06T15:04:00Z")
        .put("sequence", sequence)
        .setAll((ObjectNode) MAPPER.readTree(changes));
  }

  private static List<Action> decodeActions(JsonNode... actions) throws IOException {
    return SyncJson.decodeRequest(MAPPER.writeValueAsBytes(Map.of("actions", actions))).actions();
  }
}
