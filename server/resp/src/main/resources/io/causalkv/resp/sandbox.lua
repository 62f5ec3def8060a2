-- Reads one Redis script from standard input, runs it, and writes its commands and its reply to standard output. LuaCodec defines the
-- encoding. The script can change the library tables, so this file uses only the functions that it has copied into locals.
local input, output = io.stdin, io.stdout
local read, write, flush, exit = input.read, output.write, output.flush, os.exit
local abs, byte, find, format, sub = math.abs, string.byte, string.find, string.format, string.sub

-- A full collection each time that the heap has grown by half.
collectgarbage("setpause", 150)
collectgarbage("setstepmul", 0)

-- The node refuses a script that does what only Redis supports, and discards its writes. No pcall catches that.
local is_refused = false
local function abort_script()
  is_refused = true
  error("refused")
end

local function read_value()
  local line = read(input, "*l") or exit(0)
  local kind, number = sub(line, 1, 1), tonumber(sub(line, 2))
  if kind == ":" then return number end
  if kind == "_" then return false end
  if kind == "U" then abort_script() end
  if kind == "*" then
    local list = {}
    for index = 1, number do list[index] = read_value() end
    return list
  end
  local text = number == 0 and "" or read(input, number)
  return kind == "+" and { ok = text } or kind == "-" and { err = text } or text
end

local function write_number(kind, number)
  write(output, kind, format("%d", number), "\n")
end

local function write_text(kind, text)
  write_number(kind, #text)
  write(output, text)
end

local function find_field(value, name, expected_type)
  local field = type(value) == "table" and rawget(value, name)
  return type(field) == expected_type and field
end

local function count_entries(entries)
  local count = 0
  for _ in next, entries do count = count + 1 end
  return count
end

-- The node ends this process when a reply is too deep or too large.
local function write_value(value)
  local kind = type(value)
  if kind == "string" then return write_text("$", value) end
  if kind == "number" or value == true then return write_number(":", value == true and 1 or value) end
  if kind ~= "table" then return write_number("_", 0) end
  if find_field(value, "err", "string") then return write_text("-", value.err) end
  if find_field(value, "ok", "string") then return write_text("+", value.ok) end
  if find_field(value, "double", "number") then return write_text(",", format("%.17g", value.double)) end
  if find_field(value, "big_number", "string") then return write_text("(", value.big_number) end
  local verbatim = rawget(value, "verbatim_string")
  if find_field(verbatim, "format", "string") and find_field(verbatim, "string", "string") then
    return write_text("=", sub(verbatim.format .. "   ", 1, 3) .. ":" .. verbatim.string)
  end
  local map = find_field(value, "map", "table")
  local entries = map or find_field(value, "set", "table")
  if entries then
    write_number(map and "%" or "~", count_entries(entries) * (map and 2 or 1))
    for key, element in next, entries do
      write_value(key)
      if map then write_value(element) end
    end
    return
  end
  local count = 0
  while rawget(value, count + 1) ~= nil do count = count + 1 end
  write_number("*", count)
  for index = 1, count do write_value(value[index]) end
end

local function call_protected(...)
  local command, count = { ... }, select("#", ...)
  if count == 0 then return { err = "ERR Please specify at least one argument for this redis lib call" } end
  for index = 1, count do
    local kind = type(command[index])
    if kind == "number" then
      command[index] = format("%.17g", command[index])
    elseif kind ~= "string" then
      return { err = "ERR Lua redis lib command arguments must be strings or integers" }
    end
  end
  write_number("C", count)
  for index = 1, count do write_text("$", command[index]) end
  flush(output)
  return read_value()
end

local function refuse_name(name)
  write_text("U", name)
  abort_script()
end

local function convert_pcall_results(succeeded, ...)
  if is_refused then abort_script() end
  local message = not succeeded and find_field(..., "err", "string")
  if message then return false, message end
  return succeeded, ...
end

-- The library's count of elements would overflow.
local function unpack_list(list, first, last)
  last = last or (type(list) == "table" and #list or 0)
  if not (abs(first or 1) < 2 ^ 30 and abs(last) < 2 ^ 30) then error("too many results to unpack", 2) end
  return unpack(list, first, last)
end

local redis = setmetatable({
  pcall = call_protected,
  call = function(...)
    local reply = call_protected(...)
    if find_field(reply, "err", "string") then error(reply) end
    return reply
  end,
  error_reply = function(text)
    text = sub(text, 1, 1) == "-" and sub(text, 2) or text
    return { err = find(text, " ", 1, true) and text or "ERR " .. text }
  end,
  status_reply = function(text) return { ok = text } end,
  replicate_commands = function() return true end,
}, {
  __index = function(_, name)
    if find(" acl_check_cmd breakpoint debug log set_repl setresp sha1hex ", " " .. tostring(name) .. " ", 1, true)
        or find(tostring(name), "^[A-Z_]+$") then
      refuse_name("redis." .. name)
    end
  end,
})

local UNSUPPORTED_GLOBALS =
  " _G _VERSION bit cjson cmsgpack collectgarbage coroutine gcinfo getmetatable load loadstring struct xpcall "
local environment = {
  math = math, string = string, table = table, redis = redis, unpack = unpack_list,
  assert = assert, error = error, ipairs = ipairs, next = next, pairs = pairs, rawequal = rawequal, rawget = rawget, rawset = rawset,
  select = select, setmetatable = setmetatable, tonumber = tonumber, tostring = tostring, type = type,
  pcall = function(...) return convert_pcall_results(pcall(...)) end,
}
string.dump, string.gfind = nil, nil

local function run_script(source, keys, arguments, seed)
  -- Lua does not verify bytecode.
  if byte(source, 1) == 27 then return { err = "ERR Error compiling script: it must be source text" } end
  local script, message = loadstring(source, "@user_script")
  if not script then return { err = "ERR Error compiling script (new function): " .. message } end
  if not keys then return true end

  math.randomseed(seed)
  environment.KEYS, environment.ARGV = keys, arguments
  setmetatable(environment, {
    __index = function(_, name)
      if find(UNSUPPORTED_GLOBALS, " " .. name .. " ", 1, true) then refuse_name(name) end
      error("Script attempted to access nonexistent global variable '" .. name .. "'", 2)
    end,
    __newindex = function() error("Attempt to modify a readonly table", 2) end,
  })
  local succeeded, result = pcall(setfenv(script, environment))
  if succeeded or find_field(result, "err", "string") then return result end
  return { err = "ERR " .. (type(result) == "string" and result or "the script has raised a " .. type(result)) }
end

write_number("R", 0)
flush(output)
local reply = run_script(unpack(read_value()))
write_value(reply)
flush(output)
