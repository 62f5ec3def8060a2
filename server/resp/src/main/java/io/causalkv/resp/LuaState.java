package io.causalkv.resp;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.causalkv.core.Invariants;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A state of the native Lua 5.1 library, with a limit on its memory. One thread may use it.
 *
 * <p>A Lua error is a {@code longjmp}, which must not cross a Java frame. Java therefore calls only functions that raise none while
 * allocations succeed, and the limit applies only while Lua code runs.
 */
@SuppressWarnings("restricted")
final class LuaState implements AutoCloseable {
    static final int TYPE_BOOLEAN = 1;
    static final int TYPE_NUMBER = 3;
    static final int TYPE_STRING = 4;
    static final int TYPE_TABLE = 5;

    private static final Linker LINKER = Linker.nativeLinker();
    private static final SymbolLookup LIBRARY = loadLibrary().or(LINKER.defaultLookup());
    private static final Map<String, MethodHandle> FUNCTIONS = new ConcurrentHashMap<>();
    private static final MethodHandle REALLOC = LINKER.downcallHandle(
            LIBRARY.findOrThrow("realloc"), FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE =
            LINKER.downcallHandle(LIBRARY.findOrThrow("free"), FunctionDescriptor.ofVoid(JAVA_LONG));

    /** The state whose callbacks run on the thread. */
    private static final ThreadLocal<@Nullable LuaState> CURRENT = new ThreadLocal<>();

    private static final MemorySegment ALLOCATOR =
            createUpcall("allocateBlock", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MemorySegment CALLBACK =
            createUpcall("runCallback", FunctionDescriptor.of(JAVA_INT, JAVA_LONG));

    /** The index of the first upvalue of a C function. */
    private static final int FIRST_UPVALUE_INDEX = -10_003;

    private final long maxBytes;
    private final BooleanSupplier isLate;
    private final List<Runnable> callbacks = new ArrayList<>();
    private final MemorySegment state;

    private long byteCount;
    private boolean isLimited;
    private boolean hasRefusedAllocation;
    private @Nullable Throwable callbackFailure;

    /** Opens the standard libraries. Lua code can allocate nothing once {@code isLate}. */
    LuaState(long maxBytes, BooleanSupplier isLate) {
        this.maxBytes = maxBytes;
        this.isLate = isLate;
        CURRENT.set(this);
        state = (MemorySegment) callFunction(ADDRESS, "lua_newstate", ALLOCATOR, MemorySegment.NULL);
        callVoid("luaL_openlibs");
    }

    /** Pushes the function of trusted source text. */
    void loadChunk(byte[] source) {
        try (Arena arena = Arena.ofConfined()) {
            int status = callInt(
                    "luaL_loadbuffer",
                    arena.allocateFrom(JAVA_BYTE, source),
                    (long) source.length,
                    arena.allocateFrom("=sandbox"));
            Invariants.checkInvariant(status == 0, "the sandbox does not compile");
        }
    }

    /** Replaces a function and its arguments with its result, or with its error if it returns false. */
    boolean callProtected(int argumentCount) {
        isLimited = true;
        int status = callInt("lua_pcall", argumentCount, 1, 0);
        isLimited = false;
        if (callbackFailure != null) {
            throw new IllegalStateException("a callback of the script has failed", callbackFailure);
        }
        return status == 0;
    }

    boolean hasRefusedAllocation() {
        return hasRefusedAllocation;
    }

    /** {@code callback} finds its arguments on the stack, and pushes one result. */
    void pushCallback(Runnable callback) {
        pushNumber(callbacks.size());
        callbacks.add(callback);
        callVoid("lua_pushcclosure", CALLBACK, 1);
    }

    void pushBoolean(boolean value) {
        callVoid("lua_pushboolean", value ? 1 : 0);
    }

    void pushNumber(double value) {
        callVoid("lua_pushnumber", value);
    }

    void pushBytes(byte[] bytes) {
        try (Arena arena = Arena.ofConfined()) {
            callVoid("lua_pushlstring", arena.allocateFrom(JAVA_BYTE, bytes), (long) bytes.length);
        }
    }

    <T> void pushList(List<T> elements, Consumer<T> pushElement) {
        callVoid("lua_createtable", elements.size(), 0);
        for (int index = 0; index < elements.size(); index++) {
            pushElement.accept(elements.get(index));
            callVoid("lua_rawseti", -2, index + 1);
        }
    }

    /** Pushes a table with one field. */
    void pushRecord(String name, String value) {
        callVoid("lua_createtable", 0, 1);
        pushBytes(name.getBytes(StandardCharsets.UTF_8));
        pushBytes(value.getBytes(StandardCharsets.UTF_8));
        callVoid("lua_rawset", -3);
    }

    /** Pushes a field of the table on top, without its metamethods. */
    void pushField(String name) {
        pushBytes(name.getBytes(StandardCharsets.UTF_8));
        callVoid("lua_rawget", -2);
    }

    void pushElement(int index) {
        callVoid("lua_rawgeti", -1, index);
    }

    void popValue() {
        callVoid("lua_settop", -2);
    }

    /** Returns the type of the value on top, which is 0 for nil. */
    int getType() {
        return callInt("lua_type", -1);
    }

    boolean getBoolean() {
        return callInt("lua_toboolean", -1) != 0;
    }

    double getNumber() {
        return getNumber(-1);
    }

    /** The value on top must be a string. */
    byte[] getBytes() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment length = arena.allocate(JAVA_LONG);
            var bytes = (MemorySegment) callFunction(ADDRESS, "lua_tolstring", state, -1, length);
            return bytes.reinterpret(length.get(JAVA_LONG, 0)).toArray(JAVA_BYTE);
        }
    }

    @Override
    public void close() {
        callVoid("lua_close");
        CURRENT.remove();
    }

    private double getNumber(int index) {
        return (double) callFunction(JAVA_DOUBLE, "lua_tonumber", state, index);
    }

    private void callVoid(String name, Object... arguments) {
        callFunction(null, name, prependState(arguments));
    }

    private int callInt(String name, Object... arguments) {
        return (int) callFunction(JAVA_INT, name, prependState(arguments));
    }

    private Object[] prependState(Object[] arguments) {
        return Stream.concat(Stream.of(state), Arrays.stream(arguments)).toArray();
    }

    /** The first call of a function fixes its signature, by the types of {@code arguments}. */
    private static Object callFunction(@Nullable MemoryLayout result, String name, Object... arguments) {
        MethodHandle function = FUNCTIONS.computeIfAbsent(name, _ -> {
            MemoryLayout[] layouts = Arrays.stream(arguments)
                    .map(argument -> switch (argument) {
                        case Integer _ -> JAVA_INT;
                        case Long _ -> JAVA_LONG;
                        case Double _ -> JAVA_DOUBLE;
                        default -> ADDRESS;
                    })
                    .toArray(MemoryLayout[]::new);
            MethodHandle handle = LINKER.downcallHandle(
                    LIBRARY.findOrThrow(name),
                    result == null ? FunctionDescriptor.ofVoid(layouts) : FunctionDescriptor.of(result, layouts));
            return handle.asType(handle.type().generic()).asSpreader(Object[].class, layouts.length);
        });
        try {
            return function.invokeExact(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the call of " + name + " has failed", e);
        }
    }

    /** A {@code lua_Alloc}. */
    @SuppressWarnings({"UnusedMethod", "UnusedVariable"})
    private static long allocateBlock(long userData, long block, long oldSize, long newSize) {
        LuaState current = Objects.requireNonNull(CURRENT.get());
        if (block == 0 && newSize == 0) {
            return 0;
        }
        if (current.isLimited
                && newSize > oldSize
                && (current.byteCount + newSize - oldSize > current.maxBytes || current.isLate.getAsBoolean())) {
            current.hasRefusedAllocation = true;
            return 0;
        }
        current.byteCount += newSize - oldSize;
        try {
            if (newSize == 0) {
                FREE.invokeExact(block);
                return 0;
            }
            return (long) REALLOC.invokeExact(block, newSize);
        } catch (Throwable e) {
            current.callbackFailure = e;
            return 0;
        }
    }

    /** A {@code lua_CFunction}. An exception that left it would end the process. */
    @SuppressWarnings({"UnusedMethod", "UnusedVariable"})
    private static int runCallback(long nativeState) {
        LuaState current = Objects.requireNonNull(CURRENT.get());
        current.isLimited = false;
        try {
            current.callbacks.get((int) current.getNumber(FIRST_UPVALUE_INDEX)).run();
            return 1;
        } catch (RuntimeException | Error e) {
            current.callbackFailure = e;
            return 0;
        } finally {
            current.isLimited = true;
        }
    }

    private static MemorySegment createUpcall(String methodName, FunctionDescriptor descriptor) {
        try {
            MethodHandle method =
                    MethodHandles.lookup().findStatic(LuaState.class, methodName, descriptor.toMethodType());
            return LINKER.upcallStub(method, descriptor, Arena.global());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("LuaState has no method " + methodName, e);
        }
    }

    private static SymbolLookup loadLibrary() {
        String name = System.getProperty("os.arch").equals("aarch64") ? "liblua51arm64.so" : "liblua5164.so";
        // A container may have no temporary directory.
        Path installedFile = Path.of(System.getProperty("java.library.path"), name);
        if (Files.exists(installedFile)) {
            return SymbolLookup.libraryLookup(installedFile, Arena.global());
        }
        try (InputStream input = Objects.requireNonNull(LuaState.class.getResourceAsStream("/" + name), name)) {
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
