package tideline.lab;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tideline.store.work.StoreHost;
import tideline.sync.extension.ExtensionPoint;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.host.Loop;

@AnalyzeClasses(packages = "tideline", importOptions = ImportOption.DoNotIncludeTests.class)
class LayeringTest {
    private static final String[] SIMULATED = {
        "tideline.clock..", "tideline.log..", "tideline.sync..", "tideline.files.."
    };

    /** Maven keeps the modules in order, but sees nothing inside one. */
    @ArchTest
    static final ArchRule noPackagesFormACycle =
            slices().matching("tideline.(**)").should().beFreeOfCycles();

    /** The compiler copies a constant into each class that uses it, so only the sources show that dependency. */
    @ArchTest
    static void noPackagesImportEachOtherInACycle(JavaClasses unused) throws IOException {
        assertEquals(List.of(), PackageImports.in(Path.of("..")).cycle());
    }

    @ArchTest
    static final ArchRule noClassesOfTheProtocolFormACycle = slices().assignedFrom(new SliceAssignment() {
                @Override
                public SliceIdentifier getIdentifierOf(JavaClass type) {
                    return type.getName().startsWith("tideline.sync.")
                            ? SliceIdentifier.of(fileOf(type))
                            : SliceIdentifier.ignore();
                }

                @Override
                public String getDescription() {
                    return "the files of sync";
                }
            })
            .should()
            .beFreeOfCycles();

    @ArchTest
    static void everyPackageSaysWhatItIsFor(JavaClasses classes) {
        List<String> silent = classes.stream()
                .map(type -> type.getPackageName())
                .distinct()
                .filter(name -> !classes.contain(name + ".package-info"))
                .sorted()
                .toList();
        assertEquals(List.of(), silent);
    }

    /** The Java client depends on nothing else, so it has its own {@code Tag}, {@code Edit} and {@code Query}. */
    @ArchTest
    static void noTwoClassesShareAName(JavaClasses classes) {
        Set<String> seen = new HashSet<>();
        List<String> repeated = classes.stream()
                .filter(type -> type.isTopLevelClass() && !type.getPackageName().equals("tideline.client"))
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info") && !seen.add(name))
                .sorted()
                .toList();
        assertEquals(List.of(), repeated);
    }

    /** The rest of sync may ask whether a replica has a scope, but not which records are in it. */
    @ArchTest
    static final ArchRule fewPackagesOfSyncKnowOfRanges = noClasses()
            .that()
            .resideInAPackage("tideline.sync..")
            .and()
            .resideOutsideOfPackages(
                    "..sync.wire",
                    "..sync.link",
                    "..sync.host",
                    "..sync.slice",
                    "..sync.snapshot..",
                    "..sync.scrub",
                    "..sync.catchup",
                    "..sync.commit",
                    "..sync.fork",
                    "..sync.parcel")
            .should()
            .dependOnClassesThat()
            .resideInAPackage("tideline.record.range..");

    /** These three gather a record's entries from where they lie. Everyone else is handed a {@code StoredRecord}. */
    @ArchTest
    static final ArchRule largeRecordsStayBehindTheirInterface = noClasses()
            .that()
            .resideOutsideOfPackages("tideline.record..", "tideline.simulator..", "tideline.lab..")
            .and()
            .haveNameNotMatching(".*\\.(OperandList|OverflowCompactor|MergeOperator)\\b.*")
            .should()
            .dependOnClassesThat()
            .resideInAPackage("tideline.record.large..");

    @ArchTest
    static final ArchRule onlyTheBudgetDividesTheHeap = noClasses()
            .that()
            .resideOutsideOfPackages("tideline.base.budget..", "tideline.simulator..", "tideline.lab..")
            .should()
            .callMethod(Runtime.class, "maxMemory");

    /** These name a scope, filter by it, or must know whether a record is stored. The rest of the protocol may only ask whether a replica has one. */
    @ArchTest
    static final ArchRule fewPackagesOfTheProtocolKnowAScopesRanges = noClasses()
            .that()
            .resideInAnyPackage("tideline.log..", "tideline.sync..")
            .and()
            .resideOutsideOfPackages(
                    "tideline.sync.wire",
                    "tideline.sync.link",
                    "tideline.sync.host",
                    "tideline.sync.slice",
                    "tideline.sync.snapshot",
                    "tideline.sync.scrub",
                    "tideline.sync.commit",
                    "tideline.sync.fork",
                    "tideline.sync.parcel")
            .should()
            .dependOnClassesThat()
            .resideInAPackage("tideline.record.range");

    @ArchTest
    static final ArchRule fewPackagesOfTheProtocolAskWhetherAReplicaIsScoped = noClasses()
            .that()
            .resideInAPackage("tideline.sync..")
            .and()
            .resideOutsideOfPackages(
                    "tideline.sync.host",
                    "tideline.sync.link",
                    "tideline.sync.topology",
                    "tideline.sync.catchup",
                    "tideline.sync.delta",
                    "tideline.sync.snapshot.staging",
                    "tideline.sync.commit",
                    "tideline.sync.custody",
                    "tideline.sync.parcel")
            .should()
            .callMethodWhere(target(name("isScoped")));

    @ArchTest
    static final ArchRule theProtocolIsHandedItsDiskAndNetwork = noClasses()
            .that()
            .resideInAnyPackage("tideline.clock..", "tideline.sync..", "tideline.files..")
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(
                    "java.nio.file..",
                    "java.nio.channels..",
                    "java.net..",
                    "java.util.concurrent..",
                    "io.netty..",
                    "org.rocksdb..");

    @ArchTest
    static final ArchRule whatTheSimulatorRunsHasNoTimeOrThreadsOfItsOwn = noClasses()
            .that()
            .resideInAnyPackage(SIMULATED)
            .should()
            .callMethod(System.class, "currentTimeMillis")
            .orShould()
            .callMethod(System.class, "nanoTime")
            .orShould()
            .dependOnClassesThat()
            .belongToAnyOf(Thread.class, java.time.Instant.class, java.security.SecureRandom.class);

    /** So its background work can only be a BackgroundTask, which a seed can drive and whose failure is not fatal. */
    @ArchTest
    static final ArchRule theStoreIsHandedItsThreadsTimeAndChance = noClasses()
            .that()
            .resideInAPackage("tideline.store..")
            .and()
            .resideOutsideOfPackage("tideline.store.work")
            .should()
            .callMethod(System.class, "currentTimeMillis")
            .orShould()
            .callMethod(System.class, "nanoTime")
            .orShould()
            .callMethod(StoreHost.class, "start", String.class, long.class, LongSupplier.class)
            .orShould()
            .dependOnClassesThat()
            .belongToAnyOf(Thread.Builder.class, Executors.class, ThreadLocalRandom.class)
            .orShould()
            .callConstructor(Thread.class, Runnable.class);

    @ArchTest
    static final ArchRule scrubbingNeverEndsTheProcess = noClasses()
            .that()
            .resideInAPackage("tideline.sync.scrub")
            .should()
            .callMethod(Loop.class, "offload", Lane.class, Supplier.class, Consumer.class)
            .orShould()
            .callMethod(Loop.class, "offload", Lane.class, Runnable.class);

    @ArchTest
    static final ArchRule filesKnowTheReplicaOnlyThroughItsExtension = noClasses()
            .that()
            .resideInAPackage("tideline.files..")
            .should()
            .dependOnClassesThat(resideInAPackage("tideline.sync..")
                    .and(resideOutsideOfPackages("..sync.extension", "..sync.host", "..sync.model"))
                    .or(belongToAnyOf(Environment.class, ExtensionPoint.class)));

    private static String fileOf(JavaClass type) {
        return type.getName().replaceFirst("\\$.*", "");
    }
}
