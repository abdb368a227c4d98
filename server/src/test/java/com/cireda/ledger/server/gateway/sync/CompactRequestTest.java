package com.cireda.ledger.server.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.SyncJson;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.cireda.ledger.service.sync.SyncService;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactRequestTest {
  private static final Instant TIME = Instant.parse("2027-01-06T15:04:00.123456Z");
  private static final SyncRequest REQUEST =
      new SyncRequest(
          List.of(
              new Action(
                  41,
                  "m-1",
                  "p-1",
                  "m-1:statin-gap",
                  3,
                  "defer",
                  TIME,
                  null,
                  "Zoë is away",
                  TIME.plusSeconds(86_400)),
              new Action(42, "m-2", "p-2", "m-2:refill-gap", 1, "accept", TIME, null, null, null),
              new Action(
                  43, "m-1", "p-1", "m-1:statin-gap", 3, "dismiss", TIME, "Declined", null, null)),
          List.of(new SyncRequest.Held("m-1", "p-1")),
          "none",
          TIME);

  /** {@code -DwriteVectors} rewrites the file. */
  @Test
  void matchesThePublishedVector() throws IOException {
    File file = CompactReplyTest.VECTOR_DIRECTORY.resolve("request.json").toFile();
    byte[] encoded = CompactCodec.encodeRequest(REQUEST, List.of());
    if (Boolean.getBoolean("writeVectors")) {
      Json.MAPPER
          .writerWithDefaultPrettyPrinter()
          .writeValue(
              file,
              Json.MAPPER.createObjectNode().put("compact", encoded).putPOJO("json", REQUEST));
    }
    JsonNode vector = Json.MAPPER.readTree(file);
    assertThat(encoded).isEqualTo(vector.get("compact").binaryValue());
    assertThat(decodeRequest(encoded))
        .isEqualTo(SyncJson.decodeRequest(Json.encode(vector.get("json"))));
  }

  @Test
  void anInvalidActionEqualsItsJsonSoThatEitherCanBeResent() {
    var request =
        new SyncRequest(
            List.of(
                new Action(1, "..", "p\n", "r", -1, "accept", TIME, null, null, null),
                new Action(
                    2,
                    "m",
                    "p",
                    "r",
                    1,
                    "dismiss",
                    TIME,
                    "é\"".repeat(6000),
                    "x".repeat(16_385),
                    null)),
            List.of(),
            null);
    SyncService.Request decoded = decodeRequest(CompactCodec.encodeRequest(request, List.of()));
    assertThat(decoded).isEqualTo(SyncJson.decodeRequest(Json.encode(request)));
    assertThat(decoded.actions()).noneMatch(action -> action.getInvalidCause().isEmpty());
  }

  @Test
  void onlyTheLastValueOfARepeatedFieldIsChecked() throws IOException {
    Wire.SyncRequest request =
        Wire.SyncRequest.parseFrom(CompactCodec.encodeRequest(REQUEST, List.of()));
    ByteString invalidIds =
        ByteString.copyFrom(
            Collections.nCopies(
                1000, Wire.Citation.newBuilder().setMemberId("..").build().toByteString()));
    var body = new WireWriter(0);
    body.appendBytes(ByteSpan.of(request.toBuilder().clearCitations().build().toByteArray()));
    for (ByteString citation :
        List.of(
            invalidIds.concat(request.getCitations(0).toByteString()),
            request.getCitations(1).toByteString().concat(invalidIds))) {
      body.putBytes(Wire.SyncRequest.CITATIONS_FIELD_NUMBER, ByteSpan.of(citation.toByteArray()));
    }
    assertThat(decodeRequest(body.toByteArray()).actions())
        .map(action -> action.getInvalidCause())
        .containsExactly("", "memberId cannot be \"..\"", "");
  }

  @Test
  void aMalformedActionIsInvalidAndKeepsItsSequence() throws IOException {
    Wire.SyncRequest.Builder request =
        Wire.SyncRequest.parseFrom(CompactCodec.encodeRequest(REQUEST, List.of())).toBuilder();
    request.getActionsBuilder(0).setKindValue(9);
    request.getActionsBuilder(1).setOccurredAt(Long.MIN_VALUE);
    request.getActionsBuilder(2).setCitationIndex(-1);
    assertThat(decodeRequest(request.build().toByteArray()).actions())
        .map(action -> action.getSequence() + " " + action.getInvalidCause().split(";", 2)[0])
        .containsExactly(
            "41 kind cannot be 9",
            "42 occurredAt cannot be " + Long.MIN_VALUE,
            "43 memberId is missing");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, first_sequence",
    "-1, 1, first_sequence",
    "9223372036854775807, 2, first_sequence",
    "1, 1001, requestTooLarge"
  })
  void refusesSequencesOutOfRangeAndTooManyActions(long firstSequence, int count, String expected) {
    var request =
        Wire.SyncRequest.newBuilder()
            .setFirstSequence(firstSequence)
            .addAllActions(Collections.nCopies(count, Wire.Action.getDefaultInstance()));
    assertThatThrownBy(() -> decodeRequest(request.build().toByteArray()))
        .hasMessageContaining(expected);
  }

  @Test
  void damagedBytesAreRefusedWheneverTheGeneratedParserRefusesThem() throws IOException {
    var random = new Random(1);
    byte[] valid = CompactCodec.encodeRequest(REQUEST, List.of(1L, 2L));
    int refusedCount = 0;
    for (int round = 0; round < 5000; round++) {
      byte[] body = Arrays.copyOf(valid, valid.length - (round % 2) * random.nextInt(valid.length));
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      try {
        assertThat(decodeRequest(body).actions())
            .hasSize(Wire.SyncRequest.parseFrom(body).getActionsCount());
      } catch (ProblemException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1000, 4900);
  }

  private static SyncService.Request decodeRequest(byte[] body) {
    return new CompactRequestReader(body).decodeRequest();
  }
}
