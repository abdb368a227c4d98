package com.cireda.ledger.log.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.Slice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryFormatTest {
  @ParameterizedTest
  @CsvSource({"100,4,false", "10000,4,true", "10000,256,false"})
  void onlyLargeRedundantPartsAreCompressedAndAllReadBack(
      int partBytes, int symbolCount, boolean compressed) throws IOException {
    var random = new SplittableRandom(1);
    ByteBuffer first = createPart(random, partBytes, symbolCount);
    ByteBuffer second = createPart(random, partBytes, symbolCount);
    ByteBuffer broadcast = createPart(random, partBytes, symbolCount);
    var entry =
        new LogEntry(
            List.of(new Condition("cursor", 1, 2)),
            List.of(),
            List.of(new Slice(0, first), new Slice(1, second)),
            broadcast);

    ByteBuffer encoded = ByteBuffer.wrap(EntryFormat.encode(entry, 7));

    assertThat(encoded.remaining() < 3 * partBytes).isEqualTo(compressed);
    assertThat(EntryFormat.getSubmissionId(encoded)).isEqualTo(7);
    assertThat(EntryFormat.decodeAdmission(encoded).getConditions(0).getKey()).isEqualTo("cursor");
    BitSet secondPartition = BitSet.valueOf(new long[] {0b10});
    assertThat(EntryFormat.decodeParts(EntryFormat.extractParts(encoded), 5, 6, secondPartition))
        .isEqualTo(new CommittedEntry(5, 6, true, List.of(new Slice(1, second)), broadcast, null));
  }

  private static ByteBuffer createPart(SplittableRandom random, int byteCount, int symbolCount) {
    ByteBuffer part = ByteBuffer.allocate(byteCount);
    random.ints(byteCount, 0, symbolCount).forEach(symbol -> part.put((byte) symbol));
    return part.flip();
  }
}
