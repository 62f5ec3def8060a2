package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPreloaderTest {
    private static final String INITIALIZED_PROPERTY = "causalkv.test.initialized";

    static final class UsedClass {}

    static final class UnusedClass {
        static {
            System.setProperty(INITIALIZED_PROPERTY, "true");
        }
    }

    @Test
    void initializesTheUnusedClassesOfADirectory(@TempDir Path directory) throws Exception {
        copyClasses(directory);
        assertUnusedClassIsInitialized(directory);
    }

    @Test
    void initializesTheUnusedClassesOfAJarWhosePathHasASpace(@TempDir Path directory) throws Exception {
        Path jarFile = directory.resolve("a module.jar");
        try (FileSystem jar = FileSystems.newFileSystem(jarFile, Map.of("create", true))) {
            copyClasses(jar.getPath("/"));
        }
        assertUnusedClassIsInitialized(jarFile);
    }

    private static void copyClasses(Path root) throws IOException {
        for (Class<?> type : List.of(UsedClass.class, UnusedClass.class)) {
            String name = type.getName().replace('.', '/') + ".class";
            Files.createDirectories(root.resolve(name).getParent());
            try (InputStream bytes = Objects.requireNonNull(type.getResourceAsStream("/" + name))) {
                Files.copy(bytes, root.resolve(name));
            }
        }
    }

    private static void assertUnusedClassIsInitialized(Path location) throws Exception {
        try (var loader = new URLClassLoader(new URL[] {location.toUri().toURL()}, null)) {
            ClassPreloader.initializeModules(loader.loadClass(UsedClass.class.getName()));
            assertThat(System.clearProperty(INITIALIZED_PROPERTY)).isEqualTo("true");
        }
    }
}
