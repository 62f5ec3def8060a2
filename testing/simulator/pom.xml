<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.causalkv</groupId>
    <artifactId>causalkv-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>causalkv-simulator</artifactId>
  <description>Deterministic fault simulation of the protocol and the client</description>
  <properties>
    <causalkv.allowed.modules>*:causalkv-core,*:causalkv-protocol,*:causalkv-client,*:causalkv-topology,*:causalkv-checker</causalkv.allowed.modules>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.causalkv</groupId>
      <artifactId>causalkv-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.causalkv</groupId>
      <artifactId>causalkv-client</artifactId>
      <version>${project.version}</version>
      <classifier>unshaded</classifier>
    </dependency>
    <dependency>
      <groupId>io.causalkv</groupId>
      <artifactId>causalkv-topology</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
