package io.causalkv.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Initializes the classes of whole modules before their code is compiled.
 *
 * <p>The compiler replaces each use of a class that is not initialized with a trap. An outage is the first use of many,
 * such as those of caps and failures, and would discard the compiled request path. See journal/jit-compilation.md.
 */
public final class ClassPreloader {
    private static final String CLASS_SUFFIX = ".class";

    private ClassPreloader() {}

    /**
     * Initializes every class of each jar or directory that contains one of {@code moduleClasses}. Call it before other
     * threads use those classes, because initializers that depend on each other can deadlock.
     */
    public static void initializeModules(Class<?>... moduleClasses) {
        for (Class<?> moduleClass : moduleClasses) {
            try {
                for (String className : listClassNames(moduleClass)) {
                    initializeClass(className, moduleClass.getClassLoader());
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot list the classes of the module of " + moduleClass, e);
            } catch (URISyntaxException | ClassNotFoundException e) {
                throw new IllegalStateException("cannot load the classes of the module of " + moduleClass, e);
            }
        }
    }

    private static void initializeClass(String className, ClassLoader loader) throws ClassNotFoundException {
        try {
            Class.forName(className, true, loader);
        } catch (NoClassDefFoundError optionalDependencyIsAbsent) {
            // No code can use the class either. The client's servlet filter is an example.
        }
    }

    private static List<String> listClassNames(Class<?> moduleClass) throws IOException, URISyntaxException {
        Path location = Path.of(
                moduleClass.getProtectionDomain().getCodeSource().getLocation().toURI());
        if (Files.isDirectory(location)) {
            return listClassNames(location);
        }
        try (FileSystem jar = FileSystems.newFileSystem(location)) {
            return listClassNames(jar.getPath("/"));
        }
    }

    private static List<String> listClassNames(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.map(file -> root.relativize(file).toString())
                    .filter(name -> name.endsWith(CLASS_SUFFIX))
                    .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length())
                            .replace('/', '.'))
                    .toList();
        }
    }
}
