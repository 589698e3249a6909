package tideline.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tideline.store.work.StoreHost;
import tideline.sync.host.Lane;
import tideline.sync.host.Loop;

@AnalyzeClasses(packages = "tideline", importOptions = ImportOption.DoNotIncludeTests.class)
class LayeringTest {
    private static final String[] SIMULATED = {"tideline.clock..", "tideline.log..", "tideline.sync.."};

    @ArchTest
    static final ArchRule importsGoOnlyDownward = layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .layer("budget")
            .definedBy("tideline.budget..")
            .layer("clock")
            .definedBy("tideline.clock..")
            .layer("record")
            .definedBy("tideline.record..")
            .layer("log")
            .definedBy("tideline.log..")
            .layer("store")
            .definedBy("tideline.store..")
            .layer("query")
            .definedBy("tideline.query..")
            .layer("sync")
            .definedBy("tideline.sync..")
            .layer("server")
            .definedBy("tideline.server..")
            .layer("client")
            .definedBy("tideline.client..")
            .layer("cli")
            .definedBy("tideline.cli..")
            .layer("lab")
            .definedBy("tideline.lab..")
            .whereLayer("budget")
            .mayNotAccessAnyLayer()
            .whereLayer("clock")
            .mayNotAccessAnyLayer()
            .whereLayer("client")
            .mayNotAccessAnyLayer()
            .whereLayer("record")
            .mayOnlyAccessLayers("budget", "clock")
            .whereLayer("log")
            .mayOnlyAccessLayers("budget", "clock", "record")
            .whereLayer("store")
            .mayOnlyAccessLayers("budget", "clock", "record")
            .whereLayer("query")
            .mayOnlyAccessLayers("budget", "clock", "record", "log", "store")
            .whereLayer("sync")
            .mayOnlyAccessLayers("budget", "clock", "record", "log", "store")
            .whereLayer("cli")
            .mayOnlyBeAccessedByLayers("lab")
            .whereLayer("lab")
            .mayNotBeAccessedByAnyLayer();

    @ArchTest
    static final ArchRule onlyTheBudgetDividesTheHeap = noClasses()
            .that()
            .resideOutsideOfPackages("tideline.budget..", "tideline.lab..")
            .should()
            .callMethod(Runtime.class, "maxMemory");

    @ArchTest
    static final ArchRule theProtocolIsHandedItsDiskAndNetwork = noClasses()
            .that()
            .resideInAnyPackage("tideline.clock..", "tideline.sync..")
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
}
