package io.causalkv.resp;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * The main class of a {@link LuaProcess}. It runs {@code sandbox.lua} in a new state of the native Lua 5.1 library for each
 * script, and exits at the memory limit. It uses no other class of the node, since it cannot open a file once it runs.
 */
@SuppressWarnings("restricted")
final class LuaWorker {
    /** Twice what a script may keep, because Lua 5.1 collects no garbage when an allocation fails. */
    static final long MAX_MEMORY_BYTES = 64 << 20;

    static final int MEMORY_EXIT_STATUS = 3;

    private static final int PR_SET_PDEATHSIG = 1;
    private static final long SIGKILL = 9;
    private static final int SIGTERM = 15;
    private static final int SIGINT = 2;
    private static final long SIG_IGN = 1;
    private static final int RLIMIT_CORE = 4;
    private static final int RLIMIT_NOFILE = 7;

    private static final Linker LINKER = Linker.nativeLinker();
    private static final SymbolLookup LIBRARY = loadLibrary().or(LINKER.defaultLookup());
    private static final MethodHandle REALLOC =
            findFunction("realloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));

    private static long allocatedBytes;

    private LuaWorker() {}

    public static void main(String[] arguments) throws Throwable {
        MethodHandle createState = findFunction("lua_newstate", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
        MethodHandle openLibraries = findFunction("luaL_openlibs", FunctionDescriptor.ofVoid(ADDRESS));
        MethodHandle loadChunk =
                findFunction("luaL_loadbuffer", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS));
        MethodHandle callChunk =
                findFunction("lua_pcall", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, JAVA_INT));
        MethodHandle closeState = findFunction("lua_close", FunctionDescriptor.ofVoid(ADDRESS));
        var allocatorType = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
        MemorySegment allocator = LINKER.upcallStub(
                MethodHandles.lookup().findStatic(LuaWorker.class, "allocateBlock", allocatorType.toMethodType()),
                allocatorType,
                Arena.global());
        MemorySegment name = Arena.global().allocateFrom("=sandbox");
        MemorySegment sandbox;
        try (InputStream input = Objects.requireNonNull(LuaWorker.class.getResourceAsStream("sandbox.lua"))) {
            sandbox = Arena.global().allocateFrom(JAVA_BYTE, input.readAllBytes());
        }
        restrictProcess();
        while (true) {
            var state = (MemorySegment) createState.invokeExact(allocator, MemorySegment.NULL);
            openLibraries.invokeExact(state);
            checkStatus("luaL_loadbuffer", (int) loadChunk.invokeExact(state, sandbox, sandbox.byteSize(), name));
            checkStatus("lua_pcall", (int) callChunk.invokeExact(state, 0, 0, 0));
            closeState.invokeExact(state);
        }
    }

    /**
     * The process ends with the thread that started it, and not at a signal to the node's process group, after which the node
     * finishes its commands. It can create no file descriptor and no core dump.
     */
    private static void restrictProcess() throws Throwable {
        MethodHandle controlProcess = findFunction(
                "prctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG), Linker.Option.firstVariadicArg(1));
        MethodHandle setLimit = findFunction("setrlimit", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
        MethodHandle setHandler = findFunction("signal", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG));
        setHandler.invokeExact(SIGTERM, SIG_IGN);
        setHandler.invokeExact(SIGINT, SIG_IGN);
        MemorySegment zeroLimits = Arena.global().allocate(JAVA_LONG, 2);
        checkStatus("prctl", (int) controlProcess.invokeExact(PR_SET_PDEATHSIG, SIGKILL));
        checkStatus("setrlimit", (int) setLimit.invokeExact(RLIMIT_CORE, zeroLimits));
        checkStatus("setrlimit", (int) setLimit.invokeExact(RLIMIT_NOFILE, zeroLimits));
    }

    private static void checkStatus(String functionName, int status) {
        if (status != 0) {
            throw new IllegalStateException(functionName + " returned the status " + status);
        }
    }

    /** A {@code lua_Alloc}. */
    @SuppressWarnings({"UnusedMethod", "UnusedVariable"})
    private static long allocateBlock(long userData, long block, long oldSize, long newSize) {
        allocatedBytes += newSize - oldSize;
        if (newSize < 0 || allocatedBytes > MAX_MEMORY_BYTES) {
            Runtime.getRuntime().halt(MEMORY_EXIT_STATUS);
        }
        try {
            if (newSize == 0) {
                FREE.invokeExact(block);
                return 0;
            }
            return (long) REALLOC.invokeExact(block, newSize);
        } catch (Throwable e) {
            throw new LinkageError("the call of free or realloc has failed", e);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        return LINKER.downcallHandle(LIBRARY.findOrThrow(name), descriptor, options);
    }

    private static SymbolLookup loadLibrary() {
        String name = System.getProperty("os.arch").equals("aarch64") ? "liblua51arm64.so" : "liblua5164.so";
        // A container may have no temporary directory.
        Path installedFile = Path.of(System.getProperty("java.library.path"), name);
        if (Files.exists(installedFile)) {
            return SymbolLookup.libraryLookup(installedFile, Arena.global());
        }
        try (InputStream input = Objects.requireNonNull(LuaWorker.class.getResourceAsStream("/" + name), name)) {
            Path file = Files.createTempFile("causalkv-lua", ".so");
            try {
                Files.write(file, input.readAllBytes());
                return SymbolLookup.libraryLookup(file, Arena.global());
            } finally {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
