package com.cireda.ledger.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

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
