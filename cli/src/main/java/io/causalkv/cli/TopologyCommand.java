package io.causalkv.cli;

import picocli.CommandLine.Command;

@Command(
        name = "topology",
        description = "Change the nodes, sites, failure groups and keyspaces of a running cluster.",
        subcommands = {
            TopologyStatusCommand.class,
            TopologyEditCommands.AddNode.class,
            TopologyEditCommands.AddSpare.class,
            TopologyEditCommands.Grow.class,
            TopologyEditCommands.ReplaceNode.class,
            TopologyEditCommands.RemoveNode.class,
            TopologyEditCommands.DrainSite.class,
            TopologyEditCommands.SetGroup.class,
            TopologyEditCommands.SetKeyspace.class,
            TopologyEditCommands.SetAutoReplace.class,
            TopologyEditCommands.SetCopyRate.class,
            TopologyEditCommands.Apply.class,
            TopologyEditCommands.Rebalance.class,
            TopologyWaitCommand.class,
            TopologyConfirmStoppedCommand.class,
            TopologyUpgradeCommand.class,
            TopologyExportCommand.class,
            TopologyExportMapCommand.class,
            TopologyResetControlCommand.class,
        })
final class TopologyCommand {}
