package com.cireda.ledger.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WireWriterTest {
  @Test
  void varintsOfEveryLengthMatchProtocolBuffers() throws IOException {
    var random = new Random(1);
    long[] values =
        IntStream.range(0, 64)
            .mapToObj(bit -> LongStream.of(1L << bit, (1L << bit) - 1, random.nextLong() >>> bit))
            .flatMapToLong(stream -> stream)
            .toArray();
    var output = new WireWriter(0);
    LongStream.of(values).forEach(output::appendVarint);
    byte[] bytes = output.toByteArray();

    assertThat(bytes)
        .hasSize(LongStream.of(values).mapToInt(CodedOutputStream::computeUInt64SizeNoTag).sum());
    var reference = CodedInputStream.newInstance(bytes);
    var reader = new WireReader(ByteSpan.of(bytes));
    for (long value : values) {
      assertThat(reference.readRawVarint64()).isEqualTo(value);
      assertThat(reader.readVarint()).isEqualTo(value);
    }
  }
}
