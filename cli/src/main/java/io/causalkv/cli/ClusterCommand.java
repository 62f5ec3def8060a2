package io.causalkv.cli;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Run a cluster on this machine and inject faults, or configure one for a list of hosts.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterStatusCommand.class,
            ClusterFaultCommand.class,
            ClusterHealCommand.class,
            ClusterStopCommand.class,
            ClusterConfigureCommand.class,
            ClusterCreateCommand.class,
        })
final class ClusterCommand {}
