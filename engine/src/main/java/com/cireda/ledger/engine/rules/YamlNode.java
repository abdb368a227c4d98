package com.cireda.ledger.engine.rules;

import java.io.StringReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.reader.ReaderException;

/**
 * A YAML node whose accessors fail with its line and path. Scalars are read as written, so a code
 * such as {@code 00093} never becomes a number.
 */
record YamlNode(Node node, String path) {
  private static final int MAX_SOURCE_LENGTH = 1 << 20;

  static YamlNode parse(String source) {
    if (source.length() > MAX_SOURCE_LENGTH) {
      throw new InvalidBundleException(1, "bundle exceeds " + MAX_SOURCE_LENGTH + " characters");
    }
    var options = new LoaderOptions();
    options.setMaxAliasesForCollections(0);
    try {
      Node root = new Yaml(options).compose(new StringReader(source));
      if (root == null) {
        throw new InvalidBundleException(1, "bundle is empty");
      }
      return new YamlNode(root, "bundle");
    } catch (MarkedYAMLException e) {
      // An unclosed quote may be noticed only at the end of the text.
      Mark context = e.getContextMark();
      boolean isQuoted = context != null && "while scanning a quoted scalar".equals(e.getContext());
      throw new InvalidBundleException(
          (isQuoted ? e.getContextMark() : e.getProblemMark()).getLine() + 1,
          "invalid YAML: " + (isQuoted ? "a quote is not closed" : e.getProblem()));
    } catch (ReaderException e) {
      String before = source.substring(0, Math.max(0, source.indexOf(e.getCodePoint())));
      throw new InvalidBundleException(
          (int) (before + " ").lines().count(), "invalid YAML: " + e.getMessage());
    } catch (YAMLException e) {
      throw new InvalidBundleException(1, "invalid YAML: " + e.getMessage());
    }
  }

  int getLine() {
    return node.getStartMark().getLine() + 1;
  }

  InvalidBundleException createError(String cause) {
    return new InvalidBundleException(getLine(), path + ": " + cause);
  }

  String asString() {
    if (!(node instanceof ScalarNode scalar) || startsWithTagOrAnchor()) {
      throw createError("expected a scalar; quote text that starts with '!', '&', '[' or '{'");
    }
    return scalar.getValue().strip();
  }

  String asText(int maxLength) {
    String text = asString();
    if (text.isEmpty() || text.length() > maxLength) {
      throw createError("expected 1 to " + maxLength + " characters, found " + text.length());
    }
    return text;
  }

  String asMatch(String regex) {
    String text = asString();
    if (!text.matches(regex)) {
      throw createError("'" + text + "' does not match " + regex);
    }
    return text;
  }

  int asVersion() {
    return Integer.parseInt(asMatch("[1-9][0-9]{0,8}"));
  }

  double asDecimal() {
    return Double.parseDouble(asMatch("-?[0-9]{1,15}(\\.[0-9]{1,15})?"));
  }

  <T> T asChoice(SequencedMap<String, T> choices) {
    T choice = choices.get(asString());
    if (choice == null) {
      throw createError("'" + asString() + "' is not one of " + choices.keySet());
    }
    return choice;
  }

  List<YamlNode> asList() {
    if (!(node instanceof SequenceNode sequence) || sequence.getValue().isEmpty()) {
      throw createError("expected a list with at least one item");
    }
    return sequence.getValue().stream().map(item -> new YamlNode(item, path)).toList();
  }

  SequencedMap<String, YamlNode> asMap() {
    if (!(node instanceof MappingNode mapping)) {
      throw createError("expected a mapping");
    }
    var fields = new LinkedHashMap<String, YamlNode>();
    for (var tuple : mapping.getValue()) {
      var key = new YamlNode(tuple.getKeyNode(), path);
      String name = key.asString();
      if (fields.put(name, new YamlNode(tuple.getValueNode(), name)) != null) {
        throw key.createError("duplicate key '" + name + "'");
      }
    }
    return fields;
  }

  /** Refuses any other key, so that a misspelled optional field is not ignored. */
  void checkKeys(String... allowedKeys) {
    asMap()
        .forEach((key, value) -> {
          if (!List.of(allowedKeys).contains(key)) {
            throw value.createError("unknown key; expected one of " + List.of(allowedKeys));
          }
        });
  }

  Optional<YamlNode> findField(String key) {
    return Optional.ofNullable(asMap().get(key));
  }

  YamlNode getField(String key) {
    return findField(key).orElseThrow(() -> createError("missing key '" + key + "'"));
  }

  List<YamlNode> getOptionalList(String key) {
    return findField(key).map(YamlNode::asList).orElse(List.of());
  }

  Map<String, YamlNode> getOptionalMap(String key) {
    return findField(key).map(YamlNode::asMap).orElseGet(LinkedHashMap::new);
  }

  /** YAML reads an unquoted leading "!" as a tag, which would silently drop a CEL negation. */
  private boolean startsWithTagOrAnchor() {
    int[] codePoints = node.getStartMark().getBuffer();
    int index = node.getStartMark().getPointer();
    return index < codePoints.length && (codePoints[index] == '!' || codePoints[index] == '&');
  }
}
