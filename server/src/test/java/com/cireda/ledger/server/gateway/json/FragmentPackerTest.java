package com.cireda.ledger.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class FragmentPackerTest {
  private final Random random = new Random(1);

  @Test
  void restoresAnyFragmentAlsoOnceItsSeparatorTableIsFull() {
    var packer = new FragmentPacker(Set.of("unit"));
    for (int round = 0; round < 10_000; round++) {
      byte[] bytes =
          JsonFragment.renderBytes(json -> {
            json.put("unit", createText());
            json.putNumber(createText(), random.nextGaussian() * 1e-4);
            json.putStrings("list", List.of(createText(), createText()));
            json.put("first", createText());
            json.put("second", createText());
            json.put("last", random.nextInt());
          });
      var plain = new OutputBuffer(0);
      var escaped = new OutputBuffer(0);
      packer.unpackFragment(packer.packFragment(bytes)).writeTo(plain, escaped);
      String expected = new String(bytes, UTF_8);
      assertThat(plain.toString(UTF_8)).isEqualTo(expected);
      assertThat(escaped.toString(UTF_8))
          .isEqualTo(expected.replace("\\", "\\\\").replace("\"", "\\\""));
    }
  }

  private String createText() {
    String letters = "ab1é\":,\\\n";
    return random
        .ints(random.nextInt(10) == 0 ? 600 : random.nextInt(3), 0, letters.length())
        .mapToObj(index -> letters.substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
