package io.causalkv.cluster;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Locale;

/** Linux signals. The JDK cannot send SIGSTOP, and starting kill(1) would delay a fault by milliseconds. */
enum Signal {
    KILL(9),
    TERMINATE(15),
    CONTINUE(18),
    STOP(19);

    private static final MethodHandle KILL_FUNCTION = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                    FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    /** Verifies all {@code processes} first, and then signals those that are alive within microseconds. */
    void sendTo(List<ProcessIdentity> processes) throws IOException {
        for (ProcessIdentity process :
                processes.stream().filter(ProcessIdentity::isAlive).toList()) {
            if (callKill(process.pid()) != 0 && process.isAlive()) {
                throw new IOException(
                        String.format(Locale.ROOT, "not permitted to send signal %d to pid %d", number, process.pid()));
            }
        }
    }

    private int callKill(int pid) {
        try {
            return (int) KILL_FUNCTION.invokeExact(pid, number);
        } catch (Throwable e) {
            throw new IllegalStateException(String.format(Locale.ROOT, "kill(%d, %d) failed", pid, number), e);
        }
    }
}
