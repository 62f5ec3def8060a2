package io.causalkv.server.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Puts a bounded queue before standard error, so that a stalled reader of the log blocks no thread of a node. */
public final class AsyncLog {
    private static final int QUEUE_CAPACITY = 4096;
    private static final int FLUSH_TIMEOUT_MILLIS = 3000;
    private static final LongAdder DROPPED_LINE_COUNT = new LongAdder();

    private final AsyncAppender appender = new AsyncAppender() {
        @Override
        protected void append(ILoggingEvent event) {
            if (getRemainingCapacity() == 0) {
                DROPPED_LINE_COUNT.increment();
            } else {
                super.append(event);
            }
        }
    };

    private AsyncLog() {}

    /** Directs all logging of this process through the queue. That includes java.util.logging, which gRPC uses. */
    public static AsyncLog startLog() {
        var context = (LoggerContext) LoggerFactory.getILoggerFactory();
        Logger root = context.getLogger(org.slf4j.Logger.ROOT_LOGGER_NAME);
        var log = new AsyncLog();
        log.appender.setContext(context);
        log.appender.setName("log");
        log.appender.setQueueSize(QUEUE_CAPACITY);
        log.appender.setDiscardingThreshold(0);
        log.appender.setNeverBlock(true);
        log.appender.setMaxFlushTime(FLUSH_TIMEOUT_MILLIS);
        log.appender.addAppender(root.getAppender(LogConfigurator.APPENDER_NAME));
        log.appender.start();
        root.detachAppender(LogConfigurator.APPENDER_NAME);
        root.addAppender(log.appender);
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        return log;
    }

    /** Returns the number of lines that found the queue full. */
    public static long getDroppedLineCount() {
        return DROPPED_LINE_COUNT.sum();
    }

    /** Writes the queued lines and then {@code lastLine}. Returns after a timeout if standard error blocks. */
    public void closeLog(@Nullable String lastLine) {
        CompletableFuture.supplyAsync(
                        () -> {
                            appender.stop();
                            if (lastLine != null) {
                                System.err.println(lastLine);
                            }
                            return true;
                        },
                        task -> Thread.ofPlatform().name("log-flush").daemon().start(task))
                .completeOnTimeout(false, FLUSH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }
}
