package com.cireda.ledger.feeds.load;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** An input format. */
@SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
public enum Format {
  FHIR("json", "ndjson", "jsonl"),
  HL7V2("hl7", "er7"),
  CSV("csv", "tsv", "psv");

  private final Set<String> extensions;

  Format(String... extensions) {
    this.extensions = Set.of(extensions);
  }

  static Optional<Format> findByExtension(Path file) {
    return Arrays.stream(values())
        .filter(format -> format.extensions.contains(getExtension(file)))
        .findFirst();
  }

  static Optional<Format> findByName(String name) {
    return Arrays.stream(values())
        .filter(format -> format.getName().equalsIgnoreCase(name))
        .findFirst();
  }

  static String getExtension(Path file) {
    return file.toString().replaceFirst(".*\\.", "").toLowerCase(Locale.ROOT);
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
