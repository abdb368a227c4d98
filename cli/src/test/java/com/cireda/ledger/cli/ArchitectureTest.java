package com.cireda.ledger.cli;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Order(SharedCluster.BEFORE_START)
class ArchitectureTest {
  private static final String ROOT = "com.cireda.ledger";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(ROOT);

  @Test
  void modulesDependInOneDirection() {
    var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        new String[] {
          "core", "io", "log", "store", "server", "client", "feeds", "simulator", "cli"
        }) {
      architecture = architecture.layer(module).definedBy(ROOT + "." + module + "..");
    }
    architecture
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("io")
        .mayNotAccessAnyLayer()
        .whereLayer("log")
        .mayOnlyAccessLayers("io")
        .whereLayer("client")
        .mayNotAccessAnyLayer()
        .whereLayer("store")
        .mayOnlyAccessLayers("core")
        .whereLayer("server")
        .mayOnlyAccessLayers("core", "io", "log", "store")
        .whereLayer("feeds")
        .mayOnlyAccessLayers("client")
        .whereLayer("simulator")
        .mayOnlyAccessLayers("client")
        .check(CLASSES);
  }

  /**
   * The cli package is exempt: its subcommands start child processes by the name of its Main. So is
   * the legacy package, which extends several services to the data of earlier releases.
   */
  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching(ROOT + ".(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(resideInAPackage(ROOT + ".cli"), alwaysTrue())
        .ignoreDependency(resideInAPackage(ROOT + ".core.service.legacy"), alwaysTrue())
        .check(CLASSES);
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
  void coreIsDeterministic(String category, String memberPattern) {
    Pattern pattern = Pattern.compile(memberPattern);
    noClasses()
        .that()
        .resideInAnyPackage(ROOT + ".core..", ROOT + ".records..")
        .should()
        .accessTargetWhere(
            describe(
                "the target is a " + category,
                (JavaAccess<?> access) ->
                    pattern.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }
}
