package com.cireda.ledger.engine.rules;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class YamlNodeTest {
  @ParameterizedTest
  @ValueSource(strings = {"\"unclosed", "\u0001"})
  void aSyntaxErrorNamesTheLineOfItsCause(String value) {
    assertThatThrownBy(() -> YamlNode.parse("a: 1\nb: " + value + "\nc: 3\nd: 4\n"))
        .hasMessageContaining("line 2");
  }
}
