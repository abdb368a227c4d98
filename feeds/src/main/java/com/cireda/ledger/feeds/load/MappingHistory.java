package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.AtomicFiles;
import com.cireda.ledger.feeds.csv.Mapping;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers the mapping with which each delimited file was imported. The same revisions under
 * another mapping would contradict the stored facts instead of replacing them.
 */
final class MappingHistory {
  private static final int FINGERPRINT_SIZE_BYTES = 1 << 16;

  /** Without a date format, the built-in mapping reads only what is unambiguous. */
  private static final String BUILT_IN_ENTRY = "1 builtIn";

  private final Map<Path, Path> entriesByFile = new LinkedHashMap<>();
  private final int version;
  private final String entry;
  private final boolean isCustom;

  MappingHistory(Path directory, String sourceId, ImportPlan plan, ReadOptions options)
      throws IOException {
    version = options.mapping().version();
    isCustom = !options.mapping().equals(Mapping.readBuiltIn());
    entry =
        isCustom || options.dateFormat() != null
            ? version
                + " "
                + LoadItem.computeDigest(options.mapping().describeFacts(options.dateFormat()))
            : BUILT_IN_ENTRY;
    for (ImportPlan.InputFile file : plan.files()) {
      if (file.format() == Format.CSV && Files.isReadable(file.path())) {
        try (InputStream input = Files.newInputStream(file.path())) {
          String start =
              new String(input.readNBytes(FINGERPRINT_SIZE_BYTES), StandardCharsets.ISO_8859_1);
          entriesByFile.put(
              file.path(),
              directory.resolve(
                  LoadItem.computeDigest(sourceId + "\n" + Files.size(file.path()) + "\n" + start)
                      + ".mapping"));
        }
      }
    }
  }

  void requireSameOrNewerMapping() throws IOException {
    for (var file : entriesByFile.entrySet()) {
      String earlier = Files.exists(file.getValue()) ? Files.readString(file.getValue()) : entry;
      int earlierVersion = Integer.parseInt(earlier.substring(0, earlier.indexOf(' ')));
      boolean isCompatible =
          earlier.equals(entry)
              || entry.equals(BUILT_IN_ENTRY)
              || (earlier.equals(BUILT_IN_ENTRY) && !isCustom);
      if (!isCompatible && version <= earlierVersion) {
        throw new IOException(
            file.getKey()
                + " was imported with another mapping or date format. To replace its facts, set 'version: "
                + (earlierVersion + 1)
                + "' in the mapping and import all of the source's files again; to add to them, pass --restart");
      }
    }
  }

  /** Call before the first fact of {@code file} is sent. */
  void recordMapping(Path file) throws IOException {
    Path entryFile = entriesByFile.remove(file);
    if (entryFile != null && !(entry.equals(BUILT_IN_ENTRY) && Files.exists(entryFile))) {
      AtomicFiles.writeFile(entryFile, entry.getBytes(StandardCharsets.UTF_8));
    }
  }
}
