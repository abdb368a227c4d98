package com.cireda.ledger.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Order(SharedCluster.BEFORE_START)
class ArchitectureTest {
  private static final String ROOT = "com.cireda.ledger";
  private static final Pattern NUMERIC_VERSION_CHECK =
      Pattern.compile(
          "[eE]ngineVersion(\\([\\w.()]*\\))?\\s*([<>]=?|[!=]=)\\s*\\d"
              + "|(\\b\\d\\s*([<>]=?|[!=]=)|switch \\(|(max|min)\\(\\d,)\\s*[\\w.()]*[eE]ngineVersion");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(ROOT);

  @Test
  void modulesDependInOneDirection() {
    var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        new String[] {
          "engine", "service", "io", "log", "store", "server", "client", "feeds", "simulator", "cli"
        }) {
      architecture = architecture.layer(module).definedBy(ROOT + "." + module + "..");
    }
    architecture
        .whereLayer("engine")
        .mayNotAccessAnyLayer()
        .whereLayer("service")
        .mayOnlyAccessLayers("engine")
        .whereLayer("io")
        .mayNotAccessAnyLayer()
        .whereLayer("log")
        .mayOnlyAccessLayers("io")
        .whereLayer("client")
        .mayNotAccessAnyLayer()
        .whereLayer("store")
        .mayOnlyAccessLayers("engine", "io")
        .whereLayer("server")
        .mayOnlyAccessLayers("engine", "service", "io", "log", "store")
        .whereLayer("feeds")
        .mayOnlyAccessLayers("client")
        .whereLayer("simulator")
        .mayOnlyAccessLayers("client")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching(ROOT + ".(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void engineVersionsAreComparedOnlyThroughFeatures() throws IOException {
    var sourceFiles = new ArrayList<Path>();
    for (String module : List.of("engine", "service", "store", "server", "cli")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        files.filter(Files::isRegularFile).forEach(sourceFiles::add);
      }
    }
    assertThat(sourceFiles)
        .isNotEmpty()
        .allSatisfy(file ->
            assertThat(
                    NUMERIC_VERSION_CHECK
                        .matcher(Files.readString(file))
                        .results()
                        .map(MatchResult::group))
                .as("use an EngineFeature in %s", file)
                .isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "environment.engineVersion() >= 4",
        "getEngineVersion(sync.getSystemTime()) < 3",
        "3 == context.getEngineVersion()",
        "switch (engineVersion) {",
        "Math.max(4, environment.engineVersion())"
      })
  void numericVersionChecksAreDetected(String code) {
    assertThat(code).containsPattern(NUMERIC_VERSION_CHECK);
  }

  /** Replicas must compute equal states from equal logs, on any machine and at any time. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          clock; java\\.lang\\.System\\.(currentTimeMillis|nanoTime)\\(.*
          clock; java\\.time\\.(\\w+\\.now\\(|Clock\\.|InstantSource\\.).*
          time zone; java\\.(time\\.ZoneId\\.systemDefault|util\\.TimeZone\\.getDefault)\\(\\)
          random source; java\\.(util\\.(\\w*Random|random\\.\\w+)|security\\.SecureRandom)\\..*
          random source; java\\.util\\.(concurrent\\.ThreadLocalRandom\\.|UUID\\.randomUUID).*
          random source; java\\.(lang\\.(Strict)?Math\\.random|util\\.Collections\\.shuffle)\\(.*
          locale; java\\.(lang\\.String\\.to(Upper|Lower)Case|util\\.Locale\\.getDefault)\\(\\)
          locale; java\\.time\\.format\\.DateTimeFormatter\\.ofPattern\\(java\\.lang\\.String\\)
          environment; java\\.lang\\.(System\\.(getenv|getProperty|out|err)|Runtime\\.).*
          I/O; java\\.(io\\.(File\\w*|RandomAccessFile)|nio\\.(file|channels)\\..*)\\..*
          I/O; java\\.net\\.(\\w*Socket|\\w*Connection|InetAddress|http\\..*)\\..*
          """)
  void engineAndServiceAreDeterministic(String category, String memberPattern) {
    Pattern pattern = Pattern.compile(memberPattern);
    noClasses()
        .that()
        .resideInAnyPackage(ROOT + ".engine..", ROOT + ".service..", ROOT + ".records..")
        .should()
        .accessTargetWhere(
            describe(
                "the target is a " + category,
                (JavaAccess<?> access) ->
                    pattern.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }
}
