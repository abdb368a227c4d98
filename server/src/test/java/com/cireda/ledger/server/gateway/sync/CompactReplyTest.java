package com.cireda.ledger.server.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.client.compact.HeldContent;
import com.cireda.ledger.client.tablet.PackageVerifier;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.UnknownRecords;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.format.FactJson;
import com.cireda.ledger.server.gateway.json.JsonFragment;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.signing.SigningKeyRing;
import com.cireda.ledger.service.view.SyncReply;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The compact reply, read by the Java client, says exactly what the JSON reply says. */
class CompactReplyTest {
  static final Path VECTOR_DIRECTORY = Path.of("../protocol/src/test/vectors");
  private static final SigningKeyRing KEY_RING =
      new SigningKeyRing(new ClusterSecret("s".repeat(32)));
  private static final KeySet KEYS =
      new KeySet(
          List.of(
              new KeySet.Key(KEY_RING.getKey(0).getKeyId(), KEY_RING.getKey(0).getPublicKey())));

  private final VersionCache cache = new VersionCache(() -> 0);

  @Test
  void equalsJsonForAnyFieldsOfAFact() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 50; round++) {
      SyncReply reply =
          SampleReplies.createReply(
              Stream.generate(() -> createFact(random)).limit(random.nextInt(1, 25)).toList());
      var versions = new VersionCache(() -> 0);
      for (String state : List.of("uncached", "cached")) {
        Wire.SyncReply compact = renderCompact(reply, versions, HeldContent.NONE);
        assertThat(convertCompact(compact, HeldContent.NONE))
            .as("%s in round %d", state, round)
            .isEqualTo(renderJson(reply, versions));
      }
    }
  }

  @Test
  void aChartsColumnsGiveBackTheJsonOfItsFacts() {
    var random = new Random(2);
    for (int round = 0; round < 50; round++) {
      List<Fact> facts =
          Stream.generate(() -> createFact(random)).limit(random.nextInt(1, 25)).toList();
      EncodedChart chart = SampleReplies.createReply(facts).packages().getFirst().chart().chart();

      assertThat(chart.decodeSummary().sections().get(ChartSection.RESULTS).items())
          .map(item -> renderFact(item.decodeFact()))
          .isEqualTo(facts.stream().map(CompactReplyTest::renderFact).toList());
    }
  }

  private static String renderFact(Fact fact) {
    return new String(JsonFragment.renderBytes(json -> FactJson.writeFact(json, fact)), UTF_8);
  }

  @Test
  void omitsExactlyTheHeldContent() throws IOException {
    SyncReply reply = SampleReplies.createReply(List.of(SampleReplies.LAB_RESULT));
    Wire.SyncReply full = renderCompact(reply, cache, HeldContent.NONE);
    HeldContent held = holdFirstEntry(full);
    Wire.SyncReply partial = renderCompact(reply, cache, held);
    assertThat(partial.getBundle().getEntriesList())
        .map(entry -> entry.getVersions(0).hasHeldIndex())
        .containsExactly(true, false);
    assertThat(convertCompact(partial, held)).isEqualTo(renderJson(reply, cache));

    Wire.SyncReply otherGateway = renderCompact(reply, new VersionCache(() -> 0), held);
    assertThat(otherGateway.getBundle().getEntries(0).getVersions(0).hasHeldIndex()).isTrue();
  }

  /** {@code -DwriteVectors} rewrites the file. */
  @Test
  void matchesThePublishedVectors() throws IOException {
    SyncReply reply = SampleReplies.createReply(List.of(SampleReplies.LAB_RESULT));
    Wire.SyncReply current = renderCompact(reply, cache, HeldContent.NONE);
    File file = VECTOR_DIRECTORY.resolve("reply.json").toFile();
    if (Boolean.getBoolean("writeVectors")) {
      ObjectNode vectors = Json.MAPPER.valueToTree(KEYS);
      vectors.put("full", current.toByteArray());
      vectors.put(
          "holdingFirstEntry", renderCompact(reply, cache, holdFirstEntry(current)).toByteArray());
      Json.MAPPER
          .writerWithDefaultPrettyPrinter()
          .writeValue(file, vectors.set("json", renderJson(reply, cache)));
    }
    JsonNode vectors = Json.MAPPER.readTree(file);
    Wire.SyncReply full = CompactCodec.parseReply(vectors.get("full").binaryValue());
    Wire.SyncReply partial =
        CompactCodec.parseReply(vectors.get("holdingFirstEntry").binaryValue());
    assertThat(current.getBundle().getSignature()).isEqualTo(full.getBundle().getSignature());
    assertThat(convertCompact(full, HeldContent.NONE)).isEqualTo(vectors.get("json"));
    assertThat(convertCompact(partial, holdFirstEntry(full))).isEqualTo(vectors.get("json"));
  }

  @Test
  void anEntryIsBoundToItsPayloadAndVersions() throws IOException {
    SyncReply reply = SampleReplies.createReply(List.of(SampleReplies.LAB_RESULT));
    Wire.PackageBundle bundle =
        HeldContent.NONE.expandBundle(renderCompact(reply, cache, HeldContent.NONE).getBundle());
    Wire.Manifest manifest = PackageVerifier.verifyManifest(bundle, KEYS, "d-1");
    Wire.PackageBundle.Entry entry = bundle.getEntries(0);
    Wire.PackageBundle.Entry other = bundle.getEntries(1);
    assertThat(
            List.of(
                entry.toBuilder().setPayload(other.getPayload()),
                entry.toBuilder().clearVersions(),
                entry.toBuilder().addVersions(other.getVersions(0))))
        .noneMatch(altered -> PackageVerifier.isListed(altered.build(), manifest));
  }

  @Test
  void enumsHaveTheNumbersOfTheCore() {
    Map<EnumDescriptor, EnumDescriptor> wireByCore =
        Map.of(
            Action.Kind.getDescriptor(), Wire.Action.Kind.getDescriptor(),
            Severity.getDescriptor(), Wire.Severity.getDescriptor(),
            Cause.getDescriptor(), Wire.Cause.getDescriptor(),
            Source.Kind.getDescriptor(), Wire.SourceKind.getDescriptor(),
            Fact.Status.getDescriptor(), Wire.Fact.Status.getDescriptor(),
            Fact.Type.getDescriptor(), Wire.Fact.Type.getDescriptor(),
            UnknownRecords.Item.Reason.getDescriptor(), Wire.Fact.UnknownReason.getDescriptor());
    wireByCore.forEach((core, wire) ->
        assertThat(core.getValues())
            .allSatisfy(value ->
                assertThat(wire.findValueByNumber(value.getNumber()).getName())
                    .endsWith(value.getName())));
  }

  private static HeldContent holdFirstEntry(Wire.SyncReply reply) {
    return new HeldContent(
        HeldContent.NONE.expandBundle(reply.getBundle().toBuilder().removeEntries(1).build()));
  }

  /** Sets fields by reflection, so that a field added to only one representation fails. */
  private static Fact createFact(Random random) {
    List<String> texts = List.of("a", "é \"\\\n\",\"x\":1", "\uD83D\uDE00", "long ".repeat(40));
    Fact.Builder fact = Fact.newBuilder();
    for (FieldDescriptor field : Fact.getDescriptor().getFields()) {
      Object value =
          switch (field.getJavaType()) {
            case STRING -> texts.get(random.nextInt(texts.size()));
            case LONG -> random.nextLong(SampleReplies.NOW);
            case INT -> random.nextInt(3);
            case DOUBLE -> random.nextInt(-4, 5) * Math.pow(10, random.nextInt(-9, 20));
            case BOOLEAN -> true;
            case ENUM ->
                field
                    .getEnumType()
                    .getValues()
                    .get(random.nextInt(field.getEnumType().getValues().size()));
            case MESSAGE -> fact.newBuilderForField(field).build();
            default -> field.getDefaultValue();
          };
      if (random.nextBoolean()) {
        fact.setField(field, field.isRepeated() ? List.of(value) : value);
      }
    }
    return (fact.hasValue() ? fact.clearValueText() : fact).build();
  }

  private static byte[] renderBody(
      SyncReply reply, VersionCache versions, String accept, HeldContent held) throws IOException {
    byte[] request =
        Wire.SyncRequest.newBuilder()
            .addAllHeldDigests(held.computeDigests())
            .build()
            .toByteArray();
    var codec = new SyncCodec(KEY_RING, versions, CompactFormat.MEDIA_TYPE, accept, request);
    reply
        .packages()
        .forEach(view ->
            view.advice()
                .recommendations()
                .forEach(item ->
                    codec
                        .getRenderedVersions()
                        .removeRendered(new ArrayList<>(List.of(item.id())))));
    var output = new OutputBuffer(0);
    codec.createReply(reply).body().writeTo(output);
    return output.toByteArray();
  }

  private static Wire.SyncReply renderCompact(
      SyncReply reply, VersionCache versions, HeldContent held) throws IOException {
    return CompactCodec.parseReply(
        renderBody(reply, versions, "application/json;q=0.5, Application/X-Protobuf", held));
  }

  /** Returns the reply with payloads in place of its packages. */
  private static JsonNode renderJson(SyncReply reply, VersionCache versions) throws IOException {
    ObjectNode json =
        Json.decode(
            renderBody(reply, versions, "application/x-protobuf; q=0, */*", HeldContent.NONE),
            ObjectNode.class);
    List<JsonNode> payloads =
        json.get("packages")
            .valueStream()
            .map(signed ->
                Json.decode(signed.get("payload").asText().getBytes(UTF_8), JsonNode.class))
            .toList();
    json.putArray("packages").addAll(payloads);
    return removeEmptyArrays(json);
  }

  private static JsonNode convertCompact(Wire.SyncReply reply, HeldContent held) {
    Wire.PackageBundle bundle = held.expandBundle(reply.getBundle());
    Wire.Manifest manifest = PackageVerifier.verifyManifest(bundle, KEYS, "d-1");
    assertThat(bundle.getEntriesList())
        .allMatch(entry -> PackageVerifier.isListed(entry, manifest));
    ObjectNode json = CompactJson.convertReply(reply);
    bundle
        .getEntriesList()
        .forEach(entry ->
            json.withArrayProperty("packages").add(CompactJson.convertPackage(manifest, entry)));
    return removeEmptyArrays(json);
  }

  private static JsonNode removeEmptyArrays(JsonNode json) {
    if (json instanceof ObjectNode object) {
      object.removeIf(value -> value.isArray() && value.isEmpty());
    }
    json.forEach(CompactReplyTest::removeEmptyArrays);
    return json;
  }
}
