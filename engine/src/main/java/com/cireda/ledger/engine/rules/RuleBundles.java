package com.cireda.ledger.engine.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Compiles rule bundles. */
public final class RuleBundles {
  private RuleBundles() {}

  /**
   * Compiles a bundle's YAML.
   *
   * @throws InvalidBundleException naming the line and the cause
   */
  public static RuleBundle compile(String yaml) {
    return BundleCompiler.compileBundle(yaml);
  }

  /** Returns the rule ids of a valid bundle, without compiling it. */
  public static Set<String> parseRuleIds(String yaml) {
    return YamlNode.parse(yaml).getField("rules").asList().stream()
        .map(rule -> rule.getField("id").asString())
        .collect(Collectors.toSet());
  }

  /** Returns the YAML of the twelve rules that a new cluster starts with. */
  public static String readBundledSource() {
    try (InputStream source = RuleBundles.class.getResourceAsStream("bundled-rules.yaml")) {
      return new String(Objects.requireNonNull(source).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
