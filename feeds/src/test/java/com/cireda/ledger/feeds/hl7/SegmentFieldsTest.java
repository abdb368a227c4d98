package com.cireda.ledger.feeds.hl7;

import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.hl7v2.HL7Exception;
import ca.uhn.hl7v2.model.GenericMessage;
import ca.uhn.hl7v2.model.GenericSegment;
import ca.uhn.hl7v2.parser.EncodingCharacters;
import ca.uhn.hl7v2.parser.PipeParser;
import ca.uhn.hl7v2.util.Terser;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SegmentFieldsTest {
  private static final List<String> TOKENS =
      List.of("|", "~", "^", "^", "&", "a", "b", " ", "\\T\\", "\\.br\\", "\\");

  @Test
  void readsTheValuesThatHapiReads() throws HL7Exception {
    var random = new Random(1);
    PipeParser parser = PipeParser.getInstanceWithNoValidation();
    var message = new GenericMessage.V251(parser.getFactory());
    message.setParser(parser);
    var encoding = EncodingCharacters.defaultInstance();
    for (int round = 0; round < 2000; round++) {
      String line =
          random
              .ints(random.nextInt(16), 0, TOKENS.size())
              .mapToObj(TOKENS::get)
              .collect(Collectors.joining("", "ZZZ|", ""));
      var expected = new GenericSegment(message, "ZZZ");
      parser.parse(expected, line, encoding);
      var fields = SegmentFields.parseLine(line, encoding);
      for (int field = 1; field <= expected.numFields(); field++) {
        assertThat(fields.countRepetitions(field))
            .as(line)
            .isEqualTo(expected.getField(field).length);
        for (int repetition = 0; repetition < fields.countRepetitions(field); repetition++) {
          int component = 1 + random.nextInt(3);
          int subcomponent = 1 + random.nextInt(2);
          assertThat(fields.getValue(field, repetition, component, subcomponent))
              .as(line)
              .isEqualTo(
                  Objects.toString(
                      Terser.get(expected, field, repetition, component, subcomponent), ""));
        }
      }
    }
  }
}
