package io.tidemark.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.GeneralCodingRules.ACCESS_STANDARD_STREAMS;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ImportOption.DoNotIncludeTests;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** The dependency rules that Maven cannot enforce, because its dependencies are transitive. */
@AnalyzeClasses(packages = "io.tidemark", importOptions = DoNotIncludeTests.class)
class ArchitectureTest {
  @ArchTest
  static final ArchRule BACKUP_IS_INDEPENDENT_OF_STORE =
      noClasses()
          .that()
          .resideInAnyPackage(
              "io.tidemark.(coverage|storage|archive|agent|sidecar|coordinator|catalog|restore|compactor)..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage("io.tidemark.(engine|node|replication|placement)..");

  @ArchTest
  static final ArchRule BACKUP_READS_NO_STORE_CONFIGURATION =
      noClasses()
          .that()
          .resideInAnyPackage(
              "io.tidemark.(coverage|storage|archive|agent|sidecar|coordinator|catalog|restore|compactor)..",
              "io.tidemark.registry..")
          .should()
          .callMethod(ClusterConfig.class, "store")
          .orShould()
          .callMethod(ClusterConfig.class, "placementAddresses");

  @Test
  void backupAndStoreShareNoZnode() throws IOException {
    List<String> storeZnodes = listZnodes("kvstore");
    assertThat(storeZnodes).contains("timestamp-bound", "lock-scan");
    assertThat(listZnodes("backup"))
        .contains("registry", "timeline")
        .doesNotContainAnyElementsOf(storeZnodes);
  }

  /** Returns the top-level paths and the document names in the main source of {@code product}. */
  private static List<String> listZnodes(String product) throws IOException {
    Pattern name =
        Pattern.compile("(?:\"/(?:documents/)?|open(?:Document|Directory)\\(\\s*\")([a-z-]+)");
    List<String> names = new ArrayList<>();
    try (Stream<Path> files = Files.walk(Path.of("../..", product))) {
      for (Path file :
          files.filter(path -> path.toString().matches(".*/src/main/.*\\.java")).toList()) {
        name.matcher(Files.readString(file)).results().forEach(match -> names.add(match.group(1)));
      }
    }
    return names;
  }

  @ArchTest
  static final ArchRule COVERAGE_HAS_NO_THREADS_CLOCK_OR_IO =
      noClasses()
          .that()
          .resideInAPackage("io.tidemark.coverage..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(
              "java.nio.file..", "java.net..", "java.util.concurrent..", "io.grpc..")
          .orShould()
          .dependOnClassesThat()
          .belongToAnyOf(Thread.class, Clock.class);

  @ArchTest
  static final ArchRule STATE_MACHINES_READ_NO_CLOCK =
      noClasses()
          .that()
          .resideInAPackage("io.tidemark.(coverage|engine)..")
          .should()
          .callMethod(System.class, "currentTimeMillis")
          .orShould()
          .callMethod(System.class, "nanoTime");

  @ArchTest
  static final ArchRule RAFT_IS_ENCAPSULATED = restrictLibrary("com.alipay..", "replication");

  @ArchTest
  static final ArchRule ZOOKEEPER_IS_ENCAPSULATED =
      restrictLibrary("org.apache.(zookeeper|curator)..", "metadata|registry|placement.metadata");

  @ArchTest
  static final ArchRule S3_IS_ENCAPSULATED =
      restrictLibrary("software.amazon..", "storage.s3|kms|launcher|testkit");

  @ArchTest
  static final ArchRule BACKUP_NAMES_NO_STORAGE_BACKEND =
      noClasses()
          .that()
          .resideOutsideOfPackage(
              "io.tidemark.(storage.s3|storage.file|storage.azure|storage.gcs|launcher|testkit)..")
          .should()
          .dependOnClassesThat()
          .resideInAPackage("io.tidemark.storage.(s3|file|azure|gcs)..");

  @ArchTest
  static final ArchRule ARGUMENT_PARSING_IS_ENCAPSULATED = restrictLibrary("picocli..", "cli");

  @ArchTest
  static final ArchRule ONLY_CLI_PRINTS =
      noClasses()
          .that()
          .resideOutsideOfPackage("io.tidemark.cli..")
          .should(ACCESS_STANDARD_STREAMS);

  @ArchTest
  static final ArchRule ONLY_TEST_COMMANDS_USE_TESTKIT =
      noClasses()
          .that()
          .resideOutsideOfPackages(
              "io.tidemark.testkit..", "io.tidemark.cli.(bench|chaos|workload)..")
          .should()
          .dependOnClassesThat()
          .resideInAPackage("io.tidemark.testkit..");

  @ArchTest
  static final ArchRule PACKAGES_HAVE_NO_CYCLES =
      slices().matching("io.tidemark.(**)").should().beFreeOfCycles();

  @ArchTest
  static void everyPackageIsNullMarked(JavaClasses classes) {
    assertThat(classes.stream().map(JavaClass::getPackage).distinct())
        .filteredOn(javaPackage -> !javaPackage.getName().endsWith(".proto"))
        .filteredOn(javaPackage -> !javaPackage.isAnnotatedWith(NullMarked.class))
        .isEmpty();
  }

  private static ArchRule restrictLibrary(String libraryPackages, String modules) {
    return noClasses()
        .that()
        .resideOutsideOfPackage("io.tidemark.(" + modules + ")..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackages);
  }
}
