package io.causalkv.bench.load;

import io.causalkv.bench.data.OperationChooser;
import io.causalkv.bench.measure.IntervalResult;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.plan.BudgetCache;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.checker.history.Recorder;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.transport.NettyHost;
import io.causalkv.core.map.Site;
import io.causalkv.storage.io.TimeSlice;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.core.source64.SplitMix64;

/** One event loop of a generator, with the state that its sites share. Only the scheduling methods are thread-safe. */
final class Worker {
    final SharedState shared;
    final EventLoop loop;
    final Recorder recorder;
    final UniformRandomProvider random;
    final OperationChooser chooser;
    final BudgetCache budgets;

    private final NettyHost host;
    private final List<SiteDriver> drivers = new ArrayList<>();
    private final List<ClientEngine> engines = new ArrayList<>();
    private final IntSet refusedKeyIds = new IntOpenHashSet();
    private RunClock clock = new RunClock(Instant.now());
    private Consumer<IntervalResult> sink = result -> {};
    private Sample sample = new Sample();
    private int sampleSecond;

    Worker(SharedState shared, EventLoop loop, Recorder recorder, long seed) {
        this.shared = shared;
        this.loop = loop;
        this.recorder = recorder;
        random = new SplitMix64(seed);
        chooser = new OperationChooser(shared.plan.dataset(), shared.writeCursors, random);
        budgets = new BudgetCache(shared.plan);
        host = new NettyHost(loop, shared.access.credentials().sslContext());
        // A wait for the CPU would count as latency of the store.
        loop.execute(TimeSlice::shortenSlice);
    }

    /** Returns a client at {@code site} that accepts at least {@code minOperations} operations at a time. */
    ClientEngine startEngine(Site site, int minOperations) {
        EngineConfig config = shared.access.createEngineConfig();
        ClientEngine engine = host.startEngine(config.withSite(site.name())
                .withMaxOperations(Math.max(shared.options.maxOperations(), minOperations)));
        engine.installMap(shared.plan.map());
        engines.add(engine);
        return engine;
    }

    void addDriver(SiteDriver driver) {
        drivers.add(driver);
        shared.drivers.add(driver);
    }

    /** Starts the arrivals at the plan's warm-up time. {@code resultSink} must be thread-safe and must not block. */
    void startTicking(RunClock runClock, Consumer<IntervalResult> resultSink) {
        clock = runClock;
        sink = resultSink;
        sampleSecond = RunClock.toSecond(getMicros());
        var _ = loop.scheduleAtFixedRate(
                () -> runGuarded(this::handleTick), 0, shared.options.tickMicros(), TimeUnit.MICROSECONDS);
    }

    long getMicros() {
        return clock.getMicros();
    }

    /** Returns the sample of the current second. */
    Sample getSample(long nowMicros) {
        int second = RunClock.toSecond(nowMicros);
        if (second > sampleSecond) {
            publishSample();
            sampleSecond = second;
        }
        return sample;
    }

    void addRefusedKey(int keyId) {
        if (refusedKeyIds.size() < IntervalResult.MAX_REFUSED_KEYS) {
            refusedKeyIds.add(keyId);
        }
    }

    void executeTask(Runnable task) {
        loop.execute(() -> runGuarded(task));
    }

    void scheduleTask(Runnable task, long delayMicros) {
        var _ = loop.schedule(() -> runGuarded(task), delayMicros, TimeUnit.MICROSECONDS);
    }

    boolean isDrained() {
        return drivers.stream().allMatch(SiteDriver::isDrained);
    }

    /** Closes the clients and publishes the last sample. */
    void stopWork() {
        drivers.forEach(SiteDriver::stopArrivals);
        drivers.clear();
        engines.forEach(ClientEngine::close);
        engines.clear();
        publishSample();
        sink = result -> {};
    }

    private void handleTick() {
        long nowMicros = getMicros();
        getSample(nowMicros);
        for (SiteDriver driver : drivers) {
            driver.handleTick(nowMicros);
        }
    }

    private void publishSample() {
        sink.accept(new IntervalResult(sampleSecond, sample, refusedKeyIds.toIntArray()));
        sample = new Sample();
        refusedKeyIds.clear();
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            shared.failure.complete(e);
        }
    }
}
