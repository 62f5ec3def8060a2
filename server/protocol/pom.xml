<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.causalkv</groupId>
    <artifactId>causalkv-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>causalkv-protocol</artifactId>
  <description>The replication protocol as deterministic state machines</description>
  <properties>
    <causalkv.allowed.modules>*:causalkv-core</causalkv.allowed.modules>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.causalkv</groupId>
      <artifactId>causalkv-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
  </dependencies>
</project>
