package com.cireda.ledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The manual works in the unpacked archive. */
class DistributionTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern INCLUDE = Pattern.compile("<include>(.*)</include>");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^:#)\\s]+)[#)]");

  @Test
  void archiveHoldsEveryFileThatTheManualLinksTo() throws IOException {
    String includes =
        INCLUDE
            .matcher(Files.readString(Path.of("src/main/assembly/distribution.xml")))
            .results()
            .map(include -> include.group(1))
            .collect(Collectors.joining(","));
    PathMatcher archived = ROOT.getFileSystem().getPathMatcher("glob:{" + includes + "}");
    var pages = new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
    try (var docs = Files.newDirectoryStream(ROOT.resolve("docs"), "*.md")) {
      docs.forEach(pages::add);
    }

    var targets = new TreeSet<Path>();
    for (Path page : pages) {
      RELATIVE_LINK
          .matcher(Files.readString(page))
          .results()
          .forEach(link -> targets.add(page.resolveSibling(link.group(1)).normalize()));
    }

    assertThat(targets)
        .isNotEmpty()
        .allMatch(
            target ->
                Files.exists(target)
                    && archived.matches(
                        ROOT.relativize(
                            Files.isDirectory(target) ? target.resolve("any") : target)),
            "in the archive");
  }
}
