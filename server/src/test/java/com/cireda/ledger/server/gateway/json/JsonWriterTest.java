package com.cireda.ledger.server.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class JsonWriterTest {
  @Property(seed = "1", tries = 300)
  void writesTheBytesThatJacksonWrites(
      @ForAll("createTexts") List<String> texts, @ForAll long number) throws IOException {
    ObjectNode expected = Json.MAPPER.createObjectNode();
    expected.putObject("empty");
    texts.forEach(expected.putArray("texts")::add);
    var objects = expected.putArray("objects");
    texts.forEach(text -> objects.addObject().put(text, text));
    expected.put("number", number).put("fraction", 0.1).put("flag", true).putNull("absent");

    var output = new OutputBuffer(1);
    JsonWriter.writeDocument(
        output,
        json -> {
          json.putObject("empty", _ -> {});
          json.putStrings("texts", texts);
          json.putObjects("objects", texts, (_, text) -> json.put(text, text));
          json.put("number", number);
          json.putNumber("fraction", 0.1);
          json.put("flag", true);
          json.putOrNull("absent", "");
        });

    assertThat(output.toByteArray())
        .isEqualTo(
            Json.MAPPER.writer(UnassignedCharacterEscapes.INSTANCE).writeValueAsBytes(expected));
  }

  @Provide
  Arbitrary<List<String>> createTexts() {
    return Arbitraries.oneOf(
            Arbitraries.strings().ascii().ofMaxLength(8),
            Arbitraries.strings().all().ofMaxLength(8))
        .list()
        .ofMaxSize(8);
  }
}
