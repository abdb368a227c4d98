package com.cireda.ledger.server.gateway.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyEncoderTest {
  @Test
  void aLargeDownloadChangesTheCompressionOfNoLaterReply() {
    var encoder = new ReplyEncoder();
    byte[] small = createContent(10_000);
    byte[] expected = encodeDownload(encoder, small);
    byte[] large = createContent(300_000);

    byte[] decoded = ContentCoding.ZSTD.decode(encodeDownload(encoder, large), large.length);

    assertThat(Arrays.mismatch(decoded, large)).isEqualTo(-1);
    assertThat(encodeDownload(encoder, small)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_000, 100_000})
  void aBodyThatOffersItsOutputIsOneFrameWithTheSameText(int itemCount) {
    var encoder = new ReplyEncoder();
    Reply reply = createList(itemCount, _ -> {});
    byte[] expected = encoder.encodeReply(reply, ContentCoding.IDENTITY).body();
    Reply failing =
        createList(
            itemCount, index -> checkState(index < itemCount - 1, "item %s is the last", index));

    for (int round = 0; round < 2; round++) {
      assertThatIllegalStateException()
          .isThrownBy(() -> encoder.encodeReply(failing, ContentCoding.ZSTD));
      for (int repeat = 0; repeat < 2; repeat++) {
        ReplyEncoder.Encoded encoded = encoder.encodeReply(reply, ContentCoding.ZSTD);
        assertThat(
                Arrays.mismatch(encoded.coding().decode(encoded.body(), expected.length), expected))
            .isEqualTo(-1);
        if (encoded.coding() == ContentCoding.ZSTD) {
          assertThat(Zstd.findFrameCompressedSize(encoded.body())).isEqualTo(encoded.body().length);
        }
      }
    }
  }

  private static Reply createList(int itemCount, IntConsumer itemListener) {
    return Reply.ofJson(json ->
        json.putObjects(
            "items",
            IntStream.range(0, itemCount).boxed().toList(),
            (_, index) -> {
              json.put("randomNumber", new Random(index).nextLong());
              json.offerOutput();
              itemListener.accept(index);
            }));
  }

  private static byte[] createContent(int wordCount) {
    return new Random(1)
        .ints(wordCount, 0, 500)
        .mapToObj(word -> "code" + word)
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  private static byte[] encodeDownload(ReplyEncoder encoder, byte[] content) {
    Reply reply =
        Reply.ofBody("text/plain", (Reply.IncrementalBody) output -> output.writeBytes(content));
    return encoder.encodeReply(reply, ContentCoding.ZSTD).body();
  }
}
